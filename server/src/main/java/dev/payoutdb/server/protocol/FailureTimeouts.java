package dev.payoutdb.server.protocol;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;

/** The thresholds that witnesses and nodes both derive from {@code failure_timeout_ms}. */
public final class FailureTimeouts {
    private FailureTimeouts() {}

    /** Returns the silence at which witnesses notify the nodes, and the standby begins to catch up. */
    public static long getSuspicionMs(Topology topology) {
        return Math.max(
                topology.getSetting(Setting.FAILURE_TIMEOUT_MS) / 4,
                topology.getSetting(Setting.HEARTBEAT_INTERVAL_MS));
    }
}
