package dev.payoutdb.server.protocol;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;

/** The thresholds that witnesses and nodes both derive from {@code failure_timeout_ms}. */
public final class FailureTimeouts {
    private static final long MIN_QUERY_TIMEOUT_MS = 500;

    private FailureTimeouts() {}

    /** Returns how long a query waits for a witness. One that is fast enough for heartbeats must count in a failover too. */
    public static long getQueryTimeoutMs(Topology topology) {
        return Math.max(MIN_QUERY_TIMEOUT_MS, topology.getSetting(Setting.FAILURE_TIMEOUT_MS));
    }

    /** Returns the silence at which witnesses notify the nodes, and the standby begins to catch up. */
    public static long getSuspicionMs(Topology topology) {
        return Math.max(
                topology.getSetting(Setting.FAILURE_TIMEOUT_MS) / 4,
                topology.getSetting(Setting.HEARTBEAT_INTERVAL_MS));
    }
}
