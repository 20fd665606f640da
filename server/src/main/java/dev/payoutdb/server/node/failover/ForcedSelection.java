package dev.payoutdb.server.node.failover;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ForkDetector;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The log that a forced failover continues: the most advanced reachable one that continues this node's committed log. */
final class ForcedSelection {
    private final ShardContext context;
    private final Map<String, LogSummary> nodeLogs;
    private final List<CopyPlan.Source> sources;
    private final List<LogSummary> committedLogs;
    private final LogSummary selected;

    /** This node's committed history, if two witnesses contradict it. */
    private final Optional<LogSummary> ownFork;

    /** {@code statuses} and {@code nodeLogs} are the answers of the witnesses and of the other nodes, by name. */
    ForcedSelection(ShardContext context, Map<String, WitnessStatus> statuses, Map<String, LogSummary> allNodeLogs) {
        this.context = context;

        LogSummary ownLog = context.getLog().getSummary();
        sources = new ArrayList<>(listSources(statuses));
        List<LogSummary> witnessLogs = statuses.entrySet().stream()
                .filter(entry ->
                        sources.stream().anyMatch(source -> source.name().equals(entry.getKey())))
                .map(entry -> entry.getValue().getLog())
                .toList();
        // A fork can have the highest epoch number and the longest log. It is neither copied, nor a reason to refuse.
        nodeLogs = Maps.filterValues(
                allNodeLogs,
                log -> !log.getForked()
                        && !ForkDetector.isContradicted(truncateLog(log, log.getCommittedPosition()), witnessLogs));
        ownFork = Optional.of(context.describeHistory())
                .filter(history -> ForkDetector.isContradicted(history, witnessLogs));
        // A witness may not know of a commit that it took part in.
        committedLogs =
                new ArrayList<>(sources.stream().map(CopyPlan.Source::log).toList());
        committedLogs.add(truncateLog(ownLog, context.getCommitted().getPosition()));
        for (Map.Entry<String, LogSummary> entry : nodeLogs.entrySet()) {
            sources.add(CopyPlan.Source.createUnfenced(entry.getKey(), entry.getValue()));
            committedLogs.add(truncateLog(entry.getValue(), entry.getValue().getCommittedPosition()));
        }
        selected = selectLog(
                ownLog,
                context.getCommitted(),
                sources.stream().map(CopyPlan.Source::log).toList(),
                committedLogs);
    }

    /**
     * Returns the most advanced log that contains {@code committed}. An epoch start at a log's end counts only if one of
     * {@code committedLogs} has it, because that of an unfinished forced candidacy would rank a shorter log above a longer one.
     */
    static LogSummary selectLog(
            LogSummary ownLog, LogPoint committed, List<LogSummary> otherLogs, List<LogSummary> committedLogs) {
        Comparator<LogSummary> byRank = Comparator.<LogSummary, LogSummary>comparing(
                        log -> stripEpochStarts(log, committedLogs), LogSummaries.BY_END)
                .thenComparing(LogSummaries.BY_END);
        // This node's uncommitted tail may be what reaches a witness's base.
        List<LogSummary> logs =
                Stream.concat(otherLogs.stream(), Stream.of(ownLog)).toList();
        return logs.stream()
                .map(log -> LogSummaries.extendBackward(log, logs))
                .filter(log -> LogSummaries.contains(log, committed) && byRank.compare(log, ownLog) > 0)
                .max(byRank)
                .orElse(ownLog);
    }

    /** Returns {@code log} without the epoch starts at its end that none of {@code committedLogs} has. */
    private static LogSummary stripEpochStarts(LogSummary log, List<LogSummary> committedLogs) {
        long endPosition = log.getEndPosition();
        for (LogPoint start : log.getEpochStartsList().reversed()) {
            if (start.getPosition() == endPosition
                    && start.getEpoch() > log.getBase().getEpoch()
                    && committedLogs.stream().noneMatch(other -> LogSummaries.contains(other, start))) {
                endPosition--;
            }
        }
        return truncateLog(log, endPosition);
    }

    private static LogSummary truncateLog(LogSummary log, long endPosition) {
        return LogSummaries.sliceLog(log, log.getBase().getPosition(), endPosition);
    }

    /** Returns the intact logs in {@code statuses}, except those that a forced failover in this node's history has abandoned. */
    private List<CopyPlan.Source> listSources(Map<String, WitnessStatus> statuses) {
        long forcedEpoch = context.getState().getLedgers().getForcedEpoch();
        return statuses.entrySet().stream()
                .filter(entry -> SealQuorum.isCurrent(entry.getValue(), forcedEpoch))
                .flatMap(entry -> Stream.concat(
                                Stream.of(entry.getValue().getLog()),
                                entry.getValue().getLogsAfterDamageList().stream())
                        .map(log -> CopyPlan.Source.createUnfenced(entry.getKey(), log)))
                .toList();
    }

    LogSummary getLog() {
        return selected;
    }

    List<CopyPlan.Source> getSources() {
        return sources;
    }

    /** Returns whether {@code log} has later records than the selection, which a fork cannot rank. Epoch starts at its end hold no payout. */
    private boolean omitsRecordsOf(LogSummary log) {
        return ownFork.filter(history -> Ancestry.compare(history, log) == Ancestry.FORK)
                        .isPresent()
                || LogSummaries.BY_END.compare(
                                stripEpochStarts(log, List.of()), stripEpochStarts(selected, committedLogs))
                        > 0;
    }

    /** Returns an explanation for the operator if the selection omits the records of a node. */
    Optional<String> describeOmittedNode() {
        return nodeLogs.entrySet().stream()
                .filter(entry -> omitsRecordsOf(entry.getValue()))
                .findFirst()
                .map(entry ->
                        "node=%s has records through position=%d, which node=%s cannot copy. Force the failover to the node that has them."
                                .formatted(entry.getKey(), entry.getValue().getEndPosition(), context.getName()));
    }

    /** Returns the witnesses whose later records the selection omits. */
    List<String> listOmittedWitnesses() {
        return sources.stream()
                .filter(source -> !nodeLogs.containsKey(source.name()) && omitsRecordsOf(source.log()))
                .map(CopyPlan.Source::name)
                .distinct()
                .toList();
    }
}
