package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The log that a forced failover continues: the most advanced reachable one that continues this node's committed log. */
final class ForcedSelection {
    private final ShardContext context;
    private final LogSummary selected;

    ForcedSelection(ShardContext context, List<CopyPlan.Source> sources) {
        this.context = context;
        LogSummary ownLog = context.getLog().getSummary();
        // This node's uncommitted tail may be what reaches a witness's base.
        List<LogSummary> logs = Stream.concat(sources.stream().map(CopyPlan.Source::log), Stream.of(ownLog))
                .toList();
        selected = logs.stream()
                .map(log -> SealQuorum.extendBackward(log, logs))
                .filter(log -> LogSummaries.contains(log, context.getCommitted())
                        && LogSummaries.BY_END.compare(log, ownLog) > 0)
                .max(LogSummaries.BY_END)
                .orElse(ownLog);
    }

    /** Returns the logs in {@code statuses}, except those that a forced failover in this node's history has abandoned. */
    static List<CopyPlan.Source> listSources(ShardContext context, Map<String, WitnessStatus> statuses) {
        long forcedEpoch = context.getState().getLedgers().getForcedEpoch();
        return statuses.entrySet().stream()
                .filter(entry -> SealQuorum.isCurrent(entry.getValue(), forcedEpoch))
                .map(entry -> CopyPlan.Source.createUnfenced(
                        entry.getKey(), entry.getValue().getLog()))
                .toList();
    }

    LogSummary getLog() {
        return selected;
    }

    /** Returns whether {@code log} has later records than the selection. Epoch starts at its end hold no payout. */
    boolean omitsRecordsOf(LogSummary log) {
        long endPosition = log.getEndPosition();
        for (LogPoint start : log.getEpochStartsList().reversed()) {
            if (start.getPosition() == endPosition
                    && start.getEpoch() > log.getBase().getEpoch()) {
                endPosition--;
            }
        }
        return LogSummaries.BY_END.compare(
                        log.toBuilder().setEndPosition(endPosition).build(), selected)
                > 0;
    }

    /** Returns an explanation for the operator if the selection omits the records of a witness in {@code statuses}. */
    Optional<String> describeOmittedWitness(Map<String, WitnessStatus> statuses) {
        return listSources(context, statuses).stream()
                .filter(source -> omitsRecordsOf(source.log()))
                .findFirst()
                .map(source ->
                        "witness=%s has records through %s, but node=%s can continue its log only through %s. Make that witness and the shard's other nodes reachable, and force the failover to the node that is furthest ahead. If that is impossible, add --discard-witness-records (discard_witness_records in the API), which loses those records."
                                .formatted(
                                        source.name(),
                                        describeEnd(source.log()),
                                        context.getName(),
                                        describeEnd(selected)));
    }

    private static String describeEnd(LogSummary log) {
        return "position=%d of epoch=%d"
                .formatted(log.getEndPosition(), LogSummaries.getEpochAt(log, log.getEndPosition()));
    }
}
