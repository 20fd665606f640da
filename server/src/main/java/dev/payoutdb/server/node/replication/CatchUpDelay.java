package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.function.BooleanSupplier;

/**
 * Postpones a long catch-up after the primary role has moved into this follower's site. After a region's loss, the standbys of other
 * shards share this machine, and a catch-up takes as much CPU time as a recovery. The witnesses hold the records meanwhile. See
 * journal/catch-up-pacing.md.
 */
public final class CatchUpDelay {
    private final ShardContext context;
    private final BooleanSupplier suspectsPrimary;
    private long endMs = ShardContext.NEVER_MS;

    public CatchUpDelay(ShardContext context, BooleanSupplier suspectsPrimary) {
        this.context = context;
        this.suspectsPrimary = suspectsPrimary;
    }

    /**
     * Takes in the first announcement of an epoch.
     *
     * @param oldPrimary the primary of the last announced epoch, or an empty string
     */
    public void observeEpoch(String oldPrimary, String newPrimary, long committedPosition) {
        boolean hasMovedHere =
                !oldPrimary.isEmpty() && !context.isInOwnSite(oldPrimary) && context.isInOwnSite(newPrimary);
        boolean exceedsOneSecond = committedPosition - context.getLog().getCommittedPosition()
                > context.getSetting(Setting.RECOVERY_POSITIONS_PER_SECOND);
        endMs = hasMovedHere && exceedsOneSecond
                ? context.getMonotonicMs() + context.getSetting(Setting.CATCH_UP_DELAY_MS)
                : ShardContext.NEVER_MS;
    }

    /** A follower that does not hear the primary is not delayed, because what it lacks may become a failover's gap. */
    public boolean isActive() {
        return context.getMonotonicMs() < endMs && !suspectsPrimary.getAsBoolean();
    }
}
