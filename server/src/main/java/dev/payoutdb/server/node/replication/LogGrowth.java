package dev.payoutdb.server.node.replication;

import dev.payoutdb.server.node.shard.ShardContext;

/** The growth of a primary's log in the last one to two seconds, which decides whether and how a catch-up is paced. */
final class LogGrowth {
    static final long SAMPLE_INTERVAL_MS = 1_000;

    private record Sample(long atMs, long position, long payoutCount) {}

    private Sample olderSample = new Sample(ShardContext.NEVER_MS, 0, 0);
    private Sample newerSample = olderSample;
    private Sample latestSample = olderSample;

    void recordSample(long nowMs, long committedPosition, long payoutCount) {
        latestSample = new Sample(nowMs, committedPosition, payoutCount);
        if (nowMs - newerSample.atMs() >= SAMPLE_INTERVAL_MS) {
            olderSample = newerSample.atMs() == ShardContext.NEVER_MS ? latestSample : newerSample;
            newerSample = latestSample;
        }
    }

    /** Returns whether payouts arrive, and a follower at {@code position} is behind the sampled period. */
    boolean requiresPacing(long position) {
        return position < olderSample.position() && latestSample.payoutCount() != olderSample.payoutCount();
    }

    /** Returns twice the log's growth plus {@code extraRecordsPerSecond}, in records per millisecond. */
    double computeCatchUpRate(double extraRecordsPerSecond) {
        double growthPerMs = (double) Math.max(0, latestSample.position() - olderSample.position())
                / Math.max(1, latestSample.atMs() - olderSample.atMs());
        return 2 * growthPerMs + extraRecordsPerSecond / 1e3;
    }
}
