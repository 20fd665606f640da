package dev.payoutdb.client.model;

import java.time.LocalDate;

/** The days that a pay run pays for. Both are inclusive. */
public record PayPeriod(LocalDate start, LocalDate end) {
    public PayPeriod {
        if (end.isBefore(start)) {
            throw new IllegalArgumentException("end=%s is before start=%s".formatted(end, start));
        }
    }

    @Override
    public String toString() {
        return start + ".." + end;
    }
}
