package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.FailureTimeouts;
import dev.payoutdb.server.protocol.Scope;

/**
 * Times one fsync of this follower in each silence of the primary. If storage that both use has stalled, a candidacy
 * could only finish after the stall, and would then depose a primary that works again.
 */
final class DiskStallProbe {
    private static final int MAX_TIMEOUT_COUNT = 3;

    private final ShardContext context;
    private final Scope scope;
    private long startedAtMs = ShardContext.NEVER_MS;
    private long durationMs;
    private boolean pending;

    DiskStallProbe(ShardContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Returns how long this node's disk has stalled in the primary's present silence of {@code silenceMs}, up to a limit. */
    long measureStallMs(long silenceMs) {
        long suspicionMs = FailureTimeouts.getSuspicionMs(context.getTopology());
        if (silenceMs < suspicionMs) {
            return 0;
        }
        long nowMs = context.getMonotonicMs();
        if (!pending && startedAtMs < nowMs - silenceMs) {
            startSync();
        }
        long stallMs = pending ? nowMs - startedAtMs : durationMs;
        return stallMs < suspicionMs
                ? 0
                : Math.min(stallMs, MAX_TIMEOUT_COUNT * context.getSetting(Setting.FAILURE_TIMEOUT_MS));
    }

    private void startSync() {
        pending = true;
        startedAtMs = context.getMonotonicMs();
        context.forceSync(scope.guard(() -> {
            pending = false;
            durationMs = context.getMonotonicMs() - startedAtMs;
        }));
    }
}
