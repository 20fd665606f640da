package dev.payoutdb.server.node.reads;

import dev.payoutdb.server.protocol.HiddenPauseClock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The latest time before which every commit is known to be reflected. It ages on both of this node's clocks. */
final class ProvenTime {
    private final HiddenPauseClock clock;
    private boolean known;
    private long timestamp;

    ProvenTime(HiddenPauseClock clock) {
        this.clock = clock;
    }

    boolean isKnown() {
        return known;
    }

    /** {@code requiredNanos} is a monotonic time. */
    boolean covers(long requiredNanos) {
        return known && clock.toMonotonicNanos(timestamp) - requiredNanos >= 0;
    }

    /** {@code provenTimestamp} is from {@link HiddenPauseClock#readTimestamp}. */
    void advance(long provenTimestamp) {
        if (!known || provenTimestamp - timestamp > 0) {
            known = true;
            timestamp = provenTimestamp;
        }
    }

    void clear() {
        known = false;
    }

    /** Returns the time from the proven time to {@code nowNanos}, rounded up to {@code unit}. */
    OptionalLong getStaleness(long nowNanos, TimeUnit unit) {
        return known
                ? OptionalLong.of(Math.ceilDiv(nowNanos - clock.toMonotonicNanos(timestamp), unit.toNanos(1)))
                : OptionalLong.empty();
    }
}
