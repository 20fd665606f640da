package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.node.shard.ForkDetector;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the other nodes have committed. Records beyond the witnesses' evidence show that the witnesses run on rolled-back disks. */
final class PeerHistories {
    /** Covers the reconnection of a running node to one that has just started, and its next report. */
    private static final long REPORT_TIMEOUT_MS = 3_000;

    private final ShardContext context;

    /** A history does not expire, because the node that has it may only be paused. */
    private final Map<String, LogSummary> histories = new TreeMap<>();

    PeerHistories(ShardContext context) {
        this.context = context;
    }

    /** The witnesses cannot tell epochs without an ID apart, so a history whose hash differs from this node's counts as empty. */
    void recordReport(String node, FollowerReport report) {
        if (report.getEpochHistory().hasLog()) {
            boolean hasOtherHash = context.getState().getLedgers().conflictsWith(report.getEpochHistory());
            histories.put(
                    node,
                    hasOtherHash
                            ? LogSummary.getDefaultInstance()
                            : report.getEpochHistory().getLog());
        }
    }

    /** Forgets the histories once a primary is back, because the nodes then report only to it. */
    void clearHistories() {
        histories.clear();
    }

    /** Returns whether a running node may not have reported yet, when the primary has been suspected for {@code suspectedMs}. */
    boolean awaitsReports(long suspectedMs) {
        return suspectedMs < REPORT_TIMEOUT_MS && !histories.keySet().containsAll(context.getPeerNodes());
    }

    long getHighestEpoch() {
        return histories.values().stream()
                .mapToLong(history -> LogSummaries.getEnd(history).getEpoch())
                .max()
                .orElse(0);
    }

    /** Returns the most advanced node whose history {@link #isAheadOf} the witnesses. */
    Optional<Map.Entry<String, LogSummary>> findNodeAheadOf(LogSummary evidence, List<LogSummary> witnessLogs) {
        return histories.entrySet().stream()
                .filter(entry -> isAheadOf(entry.getValue(), evidence, witnessLogs))
                .max(Map.Entry.comparingByValue(LogSummaries.BY_END));
    }

    /**
     * Returns whether {@code history} has committed records that the {@code evidence} from {@code witnessLogs} lacks, and is no abandoned
     * fork. Empty witnesses may belong to a new cluster or a restore.
     */
    static boolean isAheadOf(LogSummary history, LogSummary evidence, List<LogSummary> witnessLogs) {
        boolean hasOtherRecords = switch (Ancestry.compare(history, evidence)) {
            case ANCESTOR -> false;
            case DESCENDANT, FORK -> true;
            case UNKNOWN -> history.getEndPosition() > evidence.getEndPosition();
        };
        return hasOtherRecords && evidence.getEndPosition() > 0 && !ForkDetector.isContradicted(history, witnessLogs);
    }
}
