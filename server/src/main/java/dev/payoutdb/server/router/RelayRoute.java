package dev.payoutdb.server.router;

import org.jspecify.annotations.Nullable;

/** A router's path to one node through a gateway. All gateways are probed, and the first to answer is used until it stops. */
final class RelayRoute {
    static final long PROBE_INTERVAL_MS = 500;

    /** Another gateway takes over once the present one has missed a probe. */
    private static final long REPLACE_AFTER_MS = 800;

    private @Nullable String path;
    private long repliedAtMs;
    private long nextProbeAtMs = Long.MIN_VALUE;

    /** Returns whether a probe is due. If so, the next is due after {@code intervalMs}. */
    boolean tryStartProbe(long nowMs, long intervalMs) {
        if (nowMs < nextProbeAtMs) {
            return false;
        }
        nextProbeAtMs = nowMs + intervalMs;
        return true;
    }

    void recordMessage(String messagePath, long nowMs) {
        if (path == null || messagePath.equals(path) || nowMs - repliedAtMs > REPLACE_AFTER_MS) {
            path = messagePath;
            repliedAtMs = nowMs;
        }
    }

    @Nullable
    String findPath(long nowMs) {
        return nowMs - repliedAtMs <= NodeState.UNREACHABLE_AFTER_MS ? path : null;
    }
}
