package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import dev.payoutdb.server.node.shard.ShardContext;

/**
 * Notes when this node first saw the outbox's present pause state. If the node is promoted, that bounds the time of an
 * earlier epoch's last pause on the node's own monotonic clock.
 */
public final class PauseObserver {
    private final ShardContext context;
    private LogPoint lastPause = LogPoint.getDefaultInstance();
    private boolean paused;
    private long observedAtMs = ShardContext.NEVER_MS;

    public PauseObserver(ShardContext context) {
        this.context = context;
    }

    public void observeState() {
        StateHeaderOrBuilder header = context.getState().getHeader();
        if (header.getOutboxPaused() != paused || !header.getLastPause().equals(lastPause)) {
            paused = header.getOutboxPaused();
            lastPause = header.getLastPause();
            observedAtMs = context.getMonotonicMs();
        }
    }

    /** Returns a monotonic time at which the last applied pause already existed. */
    long getObservedAtMs() {
        observeState();
        return observedAtMs;
    }
}
