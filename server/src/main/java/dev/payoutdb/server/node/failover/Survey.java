package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the coordinators and the witnesses have recently said about the shard. Taking it seals nothing. */
final class Survey {
    private static final long MAX_AGE_MS = 500;
    private static final long COORDINATOR_POLL_INTERVAL_MS = 250;
    private static final long COORDINATOR_MAX_AGE_MS = 2_000;

    private record Observation(WitnessStatus status, long askedAtMs) {}

    private final ShardContext context;
    private final Scope scope;
    private final Map<String, Observation> observations = new TreeMap<>();
    private ShardRecord shardRecord = ShardRecord.getDefaultInstance();
    private long coordinatorAskedAtMs = ShardContext.NEVER_MS;
    private long coordinatorAnsweredAtMs = ShardContext.NEVER_MS;

    /** The highest promise that a witness had shown when a read through a quorum write began. */
    private long verifiedPromiseEpoch;

    Survey(ShardContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Asks everyone once, and runs {@code onAnswer} after each answer. */
    void poll(Runnable onAnswer) {
        long nowMs = context.getMonotonicMs();
        for (String witness : context.getWitnesses(shardRecord.getWitnessGroup())) {
            scope.request(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder()
                                    .setWitnessGroup(context.resolveWitnessGroup(shardRecord.getWitnessGroup()))),
                    MAX_AGE_MS,
                    reply -> {
                        observations.merge(
                                witness,
                                new Observation(reply.getWitnessStatus(), nowMs),
                                (old, latest) -> old.askedAtMs() > latest.askedAtMs() ? old : latest);
                        onAnswer.run();
                    },
                    () -> {});
        }
        if (nowMs - coordinatorAskedAtMs >= COORDINATOR_POLL_INTERVAL_MS) {
            coordinatorAskedAtMs = nowMs;
            pollCoordinators(onAnswer);
        }
    }

    private void pollCoordinators(Runnable onAnswer) {
        long promiseEpoch = getHighestPromise().getEpoch();
        boolean throughQuorumWrite = promiseEpoch > shardRecord.getGrant().getEpoch();
        CoordinatorRequest read = CoordinatorRequest.newBuilder()
                .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(throughQuorumWrite))
                .build();
        for (String coordinator : context.getProcessNames(ProcessKind.COORDINATOR)) {
            scope.request(
                    coordinator,
                    context.createMessage().setCoordinatorRequest(read),
                    COORDINATOR_MAX_AGE_MS,
                    reply -> {
                        observeRecord(reply.getCoordinatorReply()
                                .getShardsOrDefault(context.shard(), ShardRecord.getDefaultInstance()));
                        coordinatorAnsweredAtMs = context.getMonotonicMs();
                        verifiedPromiseEpoch = throughQuorumWrite
                                ? Math.max(verifiedPromiseEpoch, promiseEpoch)
                                : verifiedPromiseEpoch;
                        onAnswer.run();
                    },
                    () -> {});
        }
    }

    void observeRecord(ShardRecord record) {
        if (record.getGrant().getEpoch() > shardRecord.getGrant().getEpoch()) {
            if (!record.getWitnessGroup().equals(shardRecord.getWitnessGroup())) {
                observations.clear();
            }
            shardRecord = record;
        }
    }

    /** Returns whether a coordinator answers, with a record that is not known to be stale. */
    boolean hasCurrentRecord() {
        return context.getMonotonicMs() - coordinatorAnsweredAtMs <= COORDINATOR_MAX_AGE_MS
                && getHighestPromise().getEpoch()
                        <= Math.max(shardRecord.getGrant().getEpoch(), verifiedPromiseEpoch);
    }

    ShardRecord getRecord() {
        return shardRecord;
    }

    List<WitnessStatus> getStatuses() {
        return getRecentObservations().map(entry -> entry.getValue().status()).toList();
    }

    Map<String, WitnessStatus> getStatusesByWitness() {
        Map<String, WitnessStatus> statuses = new TreeMap<>();
        getRecentObservations()
                .forEach(entry -> statuses.put(entry.getKey(), entry.getValue().status()));
        return statuses;
    }

    private Stream<Map.Entry<String, Observation>> getRecentObservations() {
        long nowMs = context.getMonotonicMs();
        return observations.entrySet().stream()
                .filter(entry -> nowMs - entry.getValue().askedAtMs() <= MAX_AGE_MS);
    }

    EpochGrant getHighestPromise() {
        return getStatuses().stream()
                .map(WitnessStatus::getPromise)
                .max(Comparator.comparingLong(EpochGrant::getEpoch))
                .orElse(EpochGrant.getDefaultInstance());
    }

    /** Returns the highest epoch that anyone is known to have taken, which also covers a rebuilt coordinator quorum. */
    long getHighestEpoch() {
        return Math.max(
                Math.max(shardRecord.getGrant().getEpoch(), getHighestPromise().getEpoch()),
                context.getLog().getEnd().getEpoch());
    }

    long getForcedEpoch() {
        long witnessed = getStatuses().stream()
                .mapToLong(WitnessStatus::getForcedEpoch)
                .max()
                .orElse(0);
        return Math.max(
                Math.max(shardRecord.getForcedEpoch(), witnessed),
                context.getState().getLedgers().getForcedEpoch());
    }
}
