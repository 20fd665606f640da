package dev.payoutdb.testbed.history;

import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution, in milliseconds. */
public record LatencySummary(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    public static LatencySummary fromMicros(Histogram histogram) {
        return new LatencySummary(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getValueAtPercentile(99.9) / 1e3,
                histogram.getMaxValue() / 1e3);
    }

    public String format() {
        return "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms (n=%,d)"
                .formatted(p50Ms, p99Ms, p999Ms, maxMs, count);
    }
}
