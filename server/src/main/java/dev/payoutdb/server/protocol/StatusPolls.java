package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Topology;

/** The rules by which routers and gateways poll the nodes, and by which nodes judge those polls. */
public final class StatusPolls {
    private static final long MIN_INTERVAL_MS = 500;

    /** Larger clusters are polled less often, to stay below this rate. */
    private static final long MAX_QUERIES_PER_SECOND = 1_000;

    private static final long MAX_LATENESS_MS = 700;
    private static final long SILENT_INTERVAL_MS = 200;
    private static final long MAX_FAST_POLLING_MS = 5_000;

    private StatusPolls() {}

    public static long getIntervalMs(Topology topology) {
        return Math.max(
                MIN_INTERVAL_MS, topology.getProcesses(ProcessKind.NODE).size() * 1_000L / MAX_QUERIES_PER_SECOND);
    }

    /** Returns the time until the next poll, which is short while the followers may be about to decide. */
    public static long getDelayMs(Topology topology, ReachabilityReport report) {
        return report.getSilenceMs() > 0 && report.getSilenceMs() < MAX_FAST_POLLING_MS
                ? SILENT_INTERVAL_MS
                : getIntervalMs(topology);
    }

    /** Returns how long a link may carry no poll, or no answer to one, and still count as working. */
    public static long getMaxSilenceMs(Topology topology) {
        return getIntervalMs(topology) + MAX_LATENESS_MS;
    }

    /** A node gets {@code report} only while it answers, so that a report proves both directions of the link. */
    public static StatusQuery createQuery(ReachabilityReport report, long receiverSilenceMs) {
        return receiverSilenceMs > MAX_LATENESS_MS
                ? StatusQuery.getDefaultInstance()
                : StatusQuery.newBuilder().setReachability(report).build();
    }
}
