package dev.payoutdb.server.coordinator.zookeeper;

import java.util.concurrent.TimeUnit;

/** The time after a member has left a quorum in which it is presumed to be in an election. One thread updates it. */
final class ElectionGracePeriod {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** A member that leaves its quorum again within this time gets no grace period. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private volatile long endNanos;
    private long notBeforeNanos;

    ElectionGracePeriod(long nowNanos) {
        this.endNanos = nowNanos;
        this.notBeforeNanos = nowNanos;
    }

    /** Must be called periodically while the member is in a quorum. */
    void recordConnection(long nowNanos) {
        if (nowNanos - notBeforeNanos >= 0) {
            endNanos = nowNanos + DURATION_NANOS;
        }
    }

    void recordDisconnection(long nowNanos) {
        notBeforeNanos = nowNanos + MIN_INTERVAL_NANOS;
    }

    boolean isActive(long nowNanos) {
        return nowNanos - endNanos < 0;
    }
}
