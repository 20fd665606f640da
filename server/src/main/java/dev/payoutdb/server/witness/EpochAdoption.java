package dev.payoutdb.server.witness;

import com.google.common.collect.Maps;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.FinalPromises;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.PromiseQuery;
import dev.payoutdb.core.proto.PromiseReply;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Collects the epochs that a starting witness may have promised and forgotten: the coordinator's, read through a
 * quorum write, and those of both other witnesses. It does without one witness only if the coordinator quorum cannot
 * have rolled back together with this witness, or has its final promises, or an operator has declared the missing witness's site lost.
 */
final class EpochAdoption {
    private static final long RETRY_INTERVAL_MS = 250;
    private static final long REPLY_TIMEOUT_MS = 5_000;
    private static final long REPORT_DELAY_MS = 3_000;
    private static final int COORDINATOR_QUORUM = 2;

    /** The promises of each source, and the shards of which another witness has received a record. */
    record Findings(List<Map<Integer, EpochGrant>> sources, Set<Integer> shardsWithRecords) {}

    private final Environment environment;
    private final Scope scope;
    private final long storeId;
    private final long incarnation;
    private final Set<Integer> unusedShards;
    private final IntFunction<History> historyByShard;
    private final Consumer<Findings> onComplete;
    private final Map<String, PromiseReply> witnessReplies = new TreeMap<>();
    private final Map<String, CoordinatorReply> coordinatorReplies = new TreeMap<>();

    /** {@code unusedShards} are those for which this witness is formatted, and has promised nothing. */
    EpochAdoption(
            Environment environment,
            Scope scope,
            long storeId,
            long incarnation,
            Set<Integer> unusedShards,
            IntFunction<History> historyByShard,
            Consumer<Findings> onComplete) {
        this.storeId = storeId;
        this.incarnation = incarnation;
        this.historyByShard = historyByShard;
        this.unusedShards = unusedShards;
        this.environment = environment;
        this.scope = scope;
        this.onComplete = onComplete;
    }

    void start() {
        scope.repeat(RETRY_INTERVAL_MS, this::sendQueries);
        scope.schedule(
                REPORT_DELAY_MS,
                () -> scope.onClose(environment.conditions().addSource(this::reportConditions)::cancel));
    }

    private void reportConditions(Conditions.Sink sink) {
        List<ProcessSpec> missing = getMissingWitnesses();
        if (!coordinatorReplies.isEmpty() && missing.size() == 1 && !canOmit(missing.getFirst())) {
            sink.add(
                    "witness_awaits_peer",
                    Severity.CRITICAL,
                    environment.processName(),
                    "It does not serve until %s answers. A coordinator has restarted too, so only that witness may know the newest epoch."
                            .formatted(missing.getFirst().name()),
                    "Start %s, and the coordinator of its site. If that site is down, and not merely cut off, declare it lost until it returns: payoutdb site declare-lost %s"
                            .formatted(
                                    missing.getFirst().name(),
                                    missing.getFirst().site()));
        }
    }

    private void sendQueries() {
        for (ProcessSpec witness : getMissingWitnesses()) {
            sendQuery(
                    witness.name(),
                    Envelope.newBuilder()
                            .setPromiseQuery(PromiseQuery.newBuilder().setWitnessGroup(witness.witnessGroup())),
                    reply -> witnessReplies.put(witness.name(), removeForeignPromises(reply.getPromiseReply())));
        }
        CoordinatorRequest read = CoordinatorRequest.newBuilder()
                .setReadCluster(ReadCluster.newBuilder()
                        .setThroughQuorumWrite(true)
                        .setAllShards(true)
                        .setWitnessIncarnation(incarnation))
                .build();
        for (ProcessSpec coordinator : environment.getTopology().getProcesses(ProcessKind.COORDINATOR)) {
            sendQuery(
                    coordinator.name(),
                    Envelope.newBuilder().setCoordinatorRequest(read),
                    reply -> coordinatorReplies.put(coordinator.name(), reply.getCoordinatorReply()));
        }
    }

    /** A witness with another history has promised nothing in this one, like an empty witness. */
    private PromiseReply removeForeignPromises(PromiseReply reply) {
        PromiseReply.Builder filtered = reply.toBuilder();
        reply.getHistoriesMap().forEach((shard, history) -> {
            if (!Histories.areCompatible(history, historyByShard.apply(shard))) {
                filtered.removePromises(shard);
            }
        });
        return filtered.build();
    }

    private void sendQuery(String peer, Envelope.Builder request, Consumer<Envelope> onReply) {
        scope.request(peer, request, REPLY_TIMEOUT_MS, onReply.andThen(_ -> completeIfSafe()), () -> {});
    }

    private List<ProcessSpec> getMissingWitnesses() {
        Topology topology = environment.getTopology();
        return topology
                .getWitnesses(topology.getProcess(environment.processName()).witnessGroup())
                .stream()
                .filter(witness -> !witness.name().equals(environment.processName())
                        && !witnessReplies.containsKey(witness.name()))
                .toList();
    }

    private void completeIfSafe() {
        List<ProcessSpec> missing = getMissingWitnesses();
        boolean hasWitnesses = missing.isEmpty() || (missing.size() == 1 && canOmit(missing.getFirst()));
        if (coordinatorReplies.isEmpty() || !hasWitnesses) {
            return;
        }
        List<Map<Integer, EpochGrant>> sources = new ArrayList<>();
        witnessReplies.values().forEach(reply -> sources.add(reply.getPromisesMap()));
        coordinatorReplies
                .values()
                .forEach(reply -> sources.add(Maps.transformValues(reply.getShardsMap(), ShardRecord::getGrant)));
        listFinalPromises()
                .forEach(reply -> sources.add(removeForeignPromises(reply).getPromisesMap()));
        Set<Integer> shardsWithRecords = new TreeSet<>();
        witnessReplies.values().forEach(reply -> shardsWithRecords.addAll(reply.getShardsWithRecordsList()));
        if (!missing.isEmpty() && sources.stream().anyMatch(this::hasEpochOfUnusedShard)) {
            // Only the missing witness can tell whether that epoch has records, and so whether this one is a
            // replacement.
            return;
        }
        scope.close();
        onComplete.accept(new Findings(sources, shardsWithRecords));
    }

    private boolean hasEpochOfUnusedShard(Map<Integer, EpochGrant> promises) {
        return unusedShards.stream()
                .anyMatch(shard -> promises.getOrDefault(shard, EpochGrant.getDefaultInstance())
                                .getEpoch()
                        > 0);
    }

    private List<PromiseReply> listFinalPromises() {
        return coordinatorReplies.values().stream()
                .map(CoordinatorReply::getFinalPromises)
                .filter(promises -> promises.getStoreId() == storeId)
                .map(FinalPromises::getPromises)
                .toList();
    }

    private boolean canOmit(ProcessSpec witness) {
        return listFinalPromises().size() >= COORDINATOR_QUORUM
                || coordinatorReplies.values().stream()
                                .filter(CoordinatorReply::getContinuous)
                                .count()
                        >= COORDINATOR_QUORUM
                || coordinatorReplies.values().stream()
                        .flatMap(reply -> reply.getLostSitesList().stream())
                        .anyMatch(declaration ->
                                declaration.getLost() && declaration.getSite().equals(witness.site()));
    }
}
