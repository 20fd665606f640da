package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.Refusal;

/**
 * Decides the size and the rate of the batches in which rejected payouts are sent again. An outage is a time in which the
 * provider rejects every request, or may lack funds. See journal/bugs/unsent-rejected-payouts-block-recovery.md.
 */
public final class RejectionPolicy {
    /** A payout that is rejected this often in a request of its own is left to an operator. */
    public static final int MAX_SOLE_REJECTIONS = 5;

    /** Each split costs a lag bound, so two of them reduce any batch to single payouts. */
    private static final int MAX_SPLIT_BATCH_SIZE = 32;

    private static final long MIN_SOLE_RETRY_DELAY_MS = 1_000;

    /** This many different rejected requests are an outage for a payout since whose first return and first sole request nothing was accepted. */
    private static final int MIN_OUTAGE_REQUESTS = 3;

    /** This many are an outage for every payout. */
    private static final int MAX_OUTAGE_REQUESTS = 32;

    /** After this many, all shards together form one isolated batch in each {@link #OUTAGE_INTERVAL_MS}. */
    private static final int MAX_UNLIMITED_REQUESTS = 1_000;

    private static final long OUTAGE_INTERVAL_MS = 250;

    /** After this many accepted isolated batches in succession, each further one doubles {@link #recoveredBatchSize}. */
    private static final int MIN_RECOVERY_BATCHES = 2 * MAX_SPLIT_BATCH_SIZE;

    private static final int MAX_RECOVERED_BATCH_SIZE = 1 << 11;

    private boolean isRateLimited;
    private long lastAcceptedBatchPosition;
    private int acceptedBatchCount;
    private int recoveredBatchSize = 1;
    private long nextBatchAtMs = Long.MIN_VALUE;

    /** Records that the provider has accepted a request of any shard. */
    public void recordAcceptance() {
        isRateLimited = false;
    }

    public void recordAcceptedBatch(long batchPosition, boolean isIsolated) {
        lastAcceptedBatchPosition = Math.max(lastAcceptedBatchPosition, batchPosition);
        if (isIsolated && ++acceptedBatchCount > MIN_RECOVERY_BATCHES) {
            recoveredBatchSize = Math.min(MAX_RECOVERED_BATCH_SIZE, 2 * recoveredBatchSize);
        }
    }

    /**
     * Records the rejection of a batch of {@code payoutCount}, and returns {@code refusal} with the members' next isolation.
     *
     * @param previous the isolation of the first member
     */
    public Refusal recordRejection(long batchPosition, int payoutCount, Refusal refusal, Isolation previous) {
        acceptedBatchCount = 0;
        recoveredBatchSize = 1;
        isRateLimited = refusal.getRejectedRequestCount() >= MAX_UNLIMITED_REQUESTS;
        // An acceptance before the first sole request may have used the last funds.
        long firstSolePosition = payoutCount == 1 ? previous.getFirstSoleBatchPosition() : 0;
        boolean wereOthersAccepted = previous.getFirstReturnPosition() > 0
                && lastAcceptedBatchPosition > Math.max(previous.getFirstReturnPosition(), firstSolePosition);
        boolean isOutage = refusal.getMayLackFunds()
                || refusal.getRejectedRequestCount()
                        >= (wereOthersAccepted ? MAX_OUTAGE_REQUESTS : MIN_OUTAGE_REQUESTS);
        boolean isSole = payoutCount == 1 && !refusal.getSharesRequest();
        // The gateway detects a lack of funds only after some rejections, which may have been counted.
        int earlierCount = payoutCount == 1 && !refusal.getMayLackFunds() ? previous.getSoleRejectionCount() : 0;
        long delayMs = isSole ? MIN_SOLE_RETRY_DELAY_MS << (isOutage ? MAX_SOLE_REJECTIONS - 1 : earlierCount) : 0;
        return refusal.toBuilder()
                .setLookupDelayMs(Math.max(refusal.getLookupDelayMs(), delayMs))
                .setIsolation(Isolation.newBuilder()
                        .setMaxBatchSize(refusal.getSharesRequest() ? payoutCount : computeSplitSize(payoutCount))
                        .setSoleRejectionCount(earlierCount + (isSole && !isOutage ? 1 : 0))
                        .setFirstSoleBatchPosition(isSole && firstSolePosition == 0 ? batchPosition : firstSolePosition)
                        .setDuringOutage(isOutage))
                .build();
    }

    private static int computeSplitSize(int payoutCount) {
        return payoutCount <= MAX_SPLIT_BATCH_SIZE
                ? 1
                : Math.min(MAX_SPLIT_BATCH_SIZE, (int) Math.ceil(Math.sqrt(payoutCount)));
    }

    /** An outage splits batches that have no bad payout, so those grow again once the provider accepts them. */
    public int getMaxBatchSize(Isolation isolation) {
        return Math.max(isolation.getMaxBatchSize(), isolation.getDuringOutage() ? recoveredBatchSize : 1);
    }

    public boolean isBatchDue(long nowMs) {
        return !isRateLimited || nowMs >= nextBatchAtMs;
    }

    public void recordIsolatedBatch(long nowMs, int shardCount) {
        nextBatchAtMs = nowMs + OUTAGE_INTERVAL_MS * shardCount;
    }
}
