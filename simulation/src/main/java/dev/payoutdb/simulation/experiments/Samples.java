package dev.payoutdb.simulation.experiments;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Measured values, summarized by percentiles. */
final class Samples {
    private final List<Double> values = new ArrayList<>();

    void add(double value) {
        values.add(value);
    }

    /** Returns the median, the 99th percentile and the maximum. */
    @Override
    public String toString() {
        if (values.isEmpty()) {
            return "none";
        }
        Collections.sort(values);
        return String.format(
                Locale.ROOT,
                "%.0f/%.0f/%.0f",
                values.get(values.size() / 2),
                values.get(values.size() * 99 / 100),
                values.getLast());
    }
}
