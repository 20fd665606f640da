package dev.payoutdb.server.node.failover;

import dev.payoutdb.server.node.shard.Recovery;

/**
 * How long a candidacy waits for the coordinators to store its epoch. An epoch that is stored after its candidacy has ended
 * only fences the shard, so the timeout grows until it outlasts their write.
 */
public final class GrantTimeout {
    private static final long MAX_TIMEOUT_MS = 64_000;

    private long timeoutMs = Recovery.STALL_TIMEOUT_MS;

    long getTimeoutMs() {
        return timeoutMs;
    }

    void recordExpiry() {
        timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
    }

    void recordGrant() {
        timeoutMs = Recovery.STALL_TIMEOUT_MS;
    }
}
