package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A pull that this incarnation sent.
 *
 * @param prepaidCount the payouts for which {@link PullScheduler} has already reserved capacity
 * @param openPullCount the shard's open pulls when this one was sent, including it
 * @param deadlineNanos the send deadline, counted from the moment before the pull was sent
 * @param deadlineWallClockMs the same deadline on the wall clock, which also advances while the host is suspended
 * @param recorders those whose grants the write needs
 */
record IssuedPull(
        int shard,
        PullId id,
        long epoch,
        String primary,
        int maxPayouts,
        int prepaidCount,
        int openPullCount,
        long sentAtNanos,
        long deadlineNanos,
        long deadlineWallClockMs,
        List<RecorderId> recorders) {
    long getSequence() {
        return id.getSequence();
    }

    boolean isExpired(EventLoop loop) {
        return getRemainingNanos(loop) <= 0;
    }

    /** Returns the time until the earlier of the two deadlines. A step of the wall clock can only abandon the pull. */
    long getRemainingNanos(EventLoop loop) {
        return Math.min(
                deadlineNanos - loop.nanoTime(),
                TimeUnit.MILLISECONDS.toNanos(deadlineWallClockMs - loop.currentTimeMillis()));
    }
}
