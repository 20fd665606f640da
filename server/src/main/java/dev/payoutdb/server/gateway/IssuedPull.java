package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.RecorderId;
import java.util.List;

/**
 * A pull that this incarnation sent.
 *
 * @param prepaidCount the payouts for which {@link PullScheduler} has already reserved capacity
 * @param openPullCount the shard's open pulls when this one was sent, including it
 * @param deadlineNanos the send deadline, counted from the moment before the pull was sent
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
        List<RecorderId> recorders) {
    long getSequence() {
        return id.getSequence();
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }
}
