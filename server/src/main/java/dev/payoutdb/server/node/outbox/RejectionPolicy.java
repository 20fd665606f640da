package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.Refusal;

/**
 * Decides the size and the rate of the batches in which rejected payouts are sent again. It assumes nothing about the cause: a
 * rejected batch is split, and accepted ones grow. See journal/rejections.md.
 */
public final class RejectionPolicy {
    /** Each split costs a lag bound, so two of them reduce any batch to single payouts. */
    private static final int MAX_SPLIT_BATCH_SIZE = 32;

    /** After this many rejections in succession, all shards together form one isolated batch in each {@link #LIMITED_INTERVAL_MS}. */
    private static final int MAX_UNLIMITED_REJECTIONS = 1_000;

    private static final long LIMITED_INTERVAL_MS = 250;

    /** After this many accepted isolated batches in succession, each further one doubles {@link #grownBatchSize}. */
    private static final int MIN_GROWTH_BATCHES = 2 * MAX_SPLIT_BATCH_SIZE;

    private static final int MAX_GROWN_BATCH_SIZE = 1 << 11;

    private final int shardCount;
    private long consecutiveRejectionCount;
    private int acceptedBatchCount;
    private int grownBatchSize = 1;
    private long nextBatchAtMs = Long.MIN_VALUE;

    public RejectionPolicy(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Records that the provider has accepted a request of any shard. */
    public void recordAcceptance() {
        consecutiveRejectionCount = 0;
    }

    public void recordAcceptedIsolatedBatch() {
        if (++acceptedBatchCount > MIN_GROWTH_BATCHES) {
            grownBatchSize = Math.min(MAX_GROWN_BATCH_SIZE, 2 * grownBatchSize);
        }
    }

    /** Records the rejection of a batch of {@code payoutCount}, and returns the isolation of its members. */
    public Isolation recordRejection(int payoutCount, Refusal refusal) {
        consecutiveRejectionCount++;
        acceptedBatchCount = 0;
        grownBatchSize = 1;
        return Isolation.newBuilder()
                .setMaxBatchSize(refusal.getSharesRequest() ? payoutCount : computeSplitSize(payoutCount))
                .build();
    }

    private static int computeSplitSize(int payoutCount) {
        return payoutCount <= MAX_SPLIT_BATCH_SIZE
                ? 1
                : Math.min(MAX_SPLIT_BATCH_SIZE, (int) Math.ceil(Math.sqrt(payoutCount)));
    }

    /** Without the growth, a payroll that was once rejected as a whole would be paid one request at a time. */
    public int getMaxBatchSize(Isolation isolation) {
        return Math.max(isolation.getMaxBatchSize(), grownBatchSize);
    }

    public boolean isBatchDue(long nowMs) {
        return consecutiveRejectionCount * shardCount < MAX_UNLIMITED_REJECTIONS || nowMs >= nextBatchAtMs;
    }

    public void recordIsolatedBatch(long nowMs) {
        nextBatchAtMs = nowMs + LIMITED_INTERVAL_MS * shardCount;
    }
}
