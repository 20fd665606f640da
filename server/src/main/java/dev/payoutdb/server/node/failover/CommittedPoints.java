package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the other nodes have committed. A point beyond the witnesses' evidence shows that the witnesses run on old disks. */
final class CommittedPoints {
    /** Covers the reconnection of a running node to one that has just started, and its next report. */
    private static final long REPORT_TIMEOUT_MS = 3_000;

    private final ShardContext context;

    /** A point does not expire, because the node that has it may only be paused. */
    private final Map<String, LogPoint> points = new TreeMap<>();

    CommittedPoints(ShardContext context) {
        this.context = context;
    }

    /** A history that conflicts with this node's does not continue it, so its point counts as position 0. */
    void recordReport(String node, FollowerReport report) {
        boolean hasOtherHistory = context.getState().getLedgers().conflictsWith(report.getEpochHistory());
        points.put(node, hasOtherHistory ? LogPoint.getDefaultInstance() : report.getDurable());
    }

    /** Forgets the points once a primary is back, because the nodes then report only to it. */
    void clearPoints() {
        points.clear();
    }

    /** Returns whether a running node may not have reported yet, when the primary has been suspected for {@code suspectedMs}. */
    boolean awaitsReports(long suspectedMs) {
        return suspectedMs < REPORT_TIMEOUT_MS && !points.keySet().containsAll(context.getPeerNodes());
    }

    /** A point after {@code highestEpoch} may be of an abandoned history. It starts a restore after the promotion instead. */
    Optional<Map.Entry<String, LogPoint>> findNodeAheadOf(LogSummary evidence, long highestEpoch) {
        return points.entrySet().stream()
                .filter(entry -> entry.getValue().getEpoch() <= highestEpoch)
                .filter(entry -> isAheadOf(entry.getValue(), evidence))
                .max(Map.Entry.comparingByValue(
                        Comparator.comparingLong(LogPoint::getEpoch).thenComparingLong(LogPoint::getPosition)));
    }

    /** An abandoned history can be longer too, but has an earlier epoch. Empty witnesses may belong to a new cluster or a restore. */
    static boolean isAheadOf(LogPoint committed, LogSummary evidence) {
        long endPosition = evidence.getEndPosition();
        return endPosition > 0
                && committed.getPosition() > endPosition
                && committed.getEpoch() >= LogSummaries.getEpochAt(evidence, endPosition);
    }
}
