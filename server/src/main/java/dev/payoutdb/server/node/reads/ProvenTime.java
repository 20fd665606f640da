package dev.payoutdb.server.node.reads;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The latest time, on this node's monotonic clock, before which every commit is known to be reflected. */
final class ProvenTime {
    private boolean known;
    private long nanos;

    boolean isKnown() {
        return known;
    }

    boolean covers(long requiredNanos) {
        return known && nanos - requiredNanos >= 0;
    }

    void advance(long provenNanos) {
        if (!covers(provenNanos)) {
            known = true;
            nanos = provenNanos;
        }
    }

    void clear() {
        known = false;
    }

    /** Returns the time from the proven time to {@code nowNanos}, rounded up to {@code unit}. */
    OptionalLong getStaleness(long nowNanos, TimeUnit unit) {
        return known ? OptionalLong.of(Math.ceilDiv(nowNanos - nanos, unit.toNanos(1))) : OptionalLong.empty();
    }
}
