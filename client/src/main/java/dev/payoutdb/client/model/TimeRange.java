package dev.payoutdb.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The times from {@code since}, inclusive, to {@code before}, exclusive. A null bound is no limit. */
public record TimeRange(@Nullable Instant since, @Nullable Instant before) {
    public static final TimeRange ALL = new TimeRange(null, null);

    public TimeRange {
        if (since != null && before != null && !since.isBefore(before)) {
            throw new IllegalArgumentException("since=" + since + " must be earlier than before=" + before);
        }
    }

    public boolean contains(Instant time) {
        return (since == null || !time.isBefore(since)) && (before == null || time.isBefore(before));
    }
}
