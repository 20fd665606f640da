package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.OutageSigns;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;

/** The fields of {@link OutageSigns} on this node's monotonic clock. Each is {@link #ABSENT_MS} without that sign. */
record OutageTimes(
        long unavailableSinceMs,
        long failingSinceMs,
        long refusedSinceMs,
        long refusedUntilMs,
        long unansweredSinceMs,
        long clusterFailingSinceMs,
        long blockedSinceMs) {
    static final long ABSENT_MS = Long.MAX_VALUE;
    static final OutageTimes NONE =
            new OutageTimes(ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS);

    /** Converts the {@code signs} of an earlier primary. Their age is taken from that primary's clock if this node's is behind. */
    static OutageTimes fromSigns(OutageSigns signs, ShardContext context) {
        return new OutageTimes(
                toMonotonicMs(signs.getUnavailableSinceMs(), context),
                toMonotonicMs(signs.getFailingSinceMs(), context),
                toMonotonicMs(signs.getRefusedSinceMs(), context),
                toMonotonicMs(signs.getRefusedUntilMs(), context),
                toMonotonicMs(signs.getUnansweredSinceMs(), context),
                toMonotonicMs(signs.getClusterFailingSinceMs(), context),
                toMonotonicMs(signs.getBlockedSinceMs(), context));
    }

    OutageSigns.Builder toSigns(ShardContext context) {
        return OutageSigns.newBuilder()
                .setUnavailableSinceMs(toWallClockMs(unavailableSinceMs, context))
                .setFailingSinceMs(toWallClockMs(failingSinceMs, context))
                .setRefusedSinceMs(toWallClockMs(refusedSinceMs, context))
                .setRefusedUntilMs(toWallClockMs(refusedUntilMs, context))
                .setUnansweredSinceMs(toWallClockMs(unansweredSinceMs, context))
                .setClusterFailingSinceMs(toWallClockMs(clusterFailingSinceMs, context))
                .setBlockedSinceMs(toWallClockMs(blockedSinceMs, context));
    }

    private static long toMonotonicMs(long wallClockMs, ShardContext context) {
        long nowMs =
                Math.max(context.getWallClockMs(), context.outageSignClock().estimateWallClockMs());
        // A new node cannot tell whether its clock is behind, so each sign may be old enough for an outage.
        long minOutageMs = context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
        long unknownAgeMs = context.outageSignClock().canMeasureAge(minOutageMs) ? 0 : minOutageMs;
        return wallClockMs == 0
                ? ABSENT_MS
                : context.getMonotonicMs() - Math.max(1, nowMs - wallClockMs) - unknownAgeMs;
    }

    private static long toWallClockMs(long monotonicMs, ShardContext context) {
        return monotonicMs == ABSENT_MS
                ? 0
                : Math.max(1, context.getWallClockMs() - (context.getMonotonicMs() - monotonicMs));
    }
}
