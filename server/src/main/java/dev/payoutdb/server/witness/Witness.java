package dev.payoutdb.server.witness;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.FinalPromises;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.PromiseReply;
import dev.payoutdb.core.proto.WitnessMetadata;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.ChunkReadQueue;
import dev.payoutdb.server.protocol.LogRepair;
import dev.payoutdb.server.protocol.Messenger;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.server.protocol.YieldingQueue;
import dev.payoutdb.storage.log.LogStore;
import io.micrometer.core.instrument.Gauge;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps the evidence of recent commits and the epoch fence for many shards. It serves no reads and cannot be promoted.
 *
 * <p>Every start may be from an old or empty disk. So it first adopts the epochs that it may have forgotten, and what
 * it lacks proves nothing until a primary has readmitted this incarnation.
 */
public final class Witness {
    private static final long MAINTENANCE_INTERVAL_MS = 250;
    private static final long STOP_TIMEOUT_MS = 500;

    private final Environment environment;
    private final LogStore store;
    private final Messenger messenger;
    private final ChunkReadQueue chunkReads;

    /** One reply for each turn of the loop, so that heartbeats pass between them. */
    private final YieldingQueue<Runnable> fetchReplies;

    private final WitnessCapacity capacity;
    private final Recorder recorder;
    private final HeartbeatComparison heartbeats;
    private final MissingRecords missingRecords;
    private final long incarnation;
    private final String witnessGroup;
    private final Map<Integer, WitnessShard> shards = new TreeMap<>();
    private boolean serving;

    /** {@code location} differs between a machine and another that runs on a copy of its store. */
    public Witness(Environment environment, LogStore store, String location) {
        this.environment = environment;
        this.store = store;
        messenger = new Messenger(
                environment.withNetwork(new WitnessNetwork(environment.network(), this::getHistory)),
                this::receiveEnvelope);
        chunkReads = new ChunkReadQueue(environment.loop(), messenger);
        fetchReplies = new YieldingQueue<>(environment.loop()::schedule, 1, sendReply -> {
            sendReply.run();
            return 1;
        });
        recorder = new Recorder(environment.getTopology().getShardCount(), environment::createRandomId);
        heartbeats = new HeartbeatComparison(environment);
        capacity = new WitnessCapacity(environment, store);
        missingRecords = new MissingRecords(environment.loop()::monotonicMillis);
        incarnation = environment.createRandomId();
        witnessGroup =
                environment.getTopology().getProcess(environment.processName()).witnessGroup();
        for (int shard = 0; shard < environment.getTopology().getShardCount(); shard++) {
            shards.put(shard, new WitnessShard(environment, store, capacity, shard, incarnation));
        }
        shards.values().forEach(state -> state.identifyStore(location));
    }

    /** Marks an empty store as a member of a new or restored cluster, which has committed nothing yet. The caller closes the store. */
    public static void format(Topology topology, String witnessName, LogStore store, boolean isRestore) {
        String group = topology.getProcess(witnessName).witnessGroup();
        for (int shard = 0; shard < topology.getShardCount(); shard++) {
            if (topology.getInitialWitnessGroup(shard).equals(group)) {
                store.getLog(shard)
                        .setMetadata(WitnessMetadata.newBuilder()
                                .setAdmittedOnce(true)
                                .setFormattedForRestore(isRestore)
                                .build()
                                .toByteString());
            }
        }
    }

    public void start() {
        environment.network().setReceiver(this::receiveEnvelope);
        environment.network().setExitListener(this::recordExit);
        Gauge.builder("payoutdb.witness.used.capacity.ratio", capacity::computeUsedShare)
                .register(environment.metrics());
        Set<Integer> unusedShards = new TreeSet<>(
                Maps.filterValues(shards, WitnessShard::isFormattedAndUnused).keySet());
        new EpochAdoption(
                        environment,
                        new Scope(environment.loop(), messenger),
                        getStoreId(),
                        incarnation,
                        unusedShards,
                        this::getHistory,
                        this::adoptEpochs)
                .start();
    }

    /**
     * Stops serving, leaves its promises with the coordinators, and then runs {@code onReady}. The next incarnation can then
     * start while another witness is down, whatever its disk holds.
     */
    public void prepareStop(Runnable onReady) {
        if (!serving) {
            onReady.run();
            return;
        }
        serving = false;
        CoordinatorRequest request = CoordinatorRequest.newBuilder()
                .setKeepFinalPromises(FinalPromises.newBuilder()
                        .setStoreId(getStoreId())
                        .setIncarnation(incarnation)
                        .setPromises(getPromises()))
                .build();
        Scope scope = new Scope(environment.loop(), messenger);
        List<ProcessSpec> coordinators = environment.getTopology().getProcesses(ProcessKind.COORDINATOR);
        Set<ProcessSpec> awaited = new HashSet<>(coordinators);
        for (ProcessSpec coordinator : coordinators) {
            Runnable onFinished = () -> {
                awaited.remove(coordinator);
                if (awaited.isEmpty()) {
                    onReady.run();
                }
            };
            scope.request(
                    coordinator.name(),
                    Envelope.newBuilder().setCoordinatorRequest(request),
                    STOP_TIMEOUT_MS,
                    _ -> onFinished.run(),
                    onFinished);
        }
    }

    /** Each shard stores an ID, and that of the first stands for the whole store. */
    private long getStoreId() {
        return requireNonNull(shards.get(0)).getStoreId();
    }

    /** Returns whether the witness has adopted the current epochs, and so takes part in commits and seals. */
    public boolean isServing() {
        return serving;
    }

    private void adoptEpochs(EpochAdoption.Findings findings) {
        findings.shardsWithRecords().stream()
                .filter(shards::containsKey)
                .map(shards::get)
                .forEach(WitnessShard::revokeFormatIfUnused);
        for (Map<Integer, EpochGrant> promises : findings.sources()) {
            shards.forEach((shard, state) ->
                    state.adoptPromise(promises.getOrDefault(shard, EpochGrant.getDefaultInstance())));
        }
        store.sync(() -> {
            shards.forEach((shard, state) -> state.getLiveness().start(() -> notifyNodes(shard, state)));
            serving = true;
            startMaintenance();
        });
    }

    private void recordExit(String process) {
        shards.forEach((shard, state) -> {
            if (serving && state.getPromise().getNode().equals(process)) {
                state.getLiveness().recordExit();
                notifyNodes(shard, state);
            }
        });
    }

    /** Sends the shard's status to the nodes that may succeed its primary, so that none waits for its own suspicion. */
    private void notifyNodes(int shard, WitnessShard state) {
        Envelope.Builder message = Envelope.newBuilder().setShard(shard).setWitnessStatus(state.getStatus());
        environment.getTopology().getNodes(shard).stream()
                .map(ProcessSpec::name)
                .filter(node -> !node.equals(state.getPromise().getNode()))
                .forEach(node -> messenger.send(node, message));
    }

    private void startMaintenance() {
        Scope scope = new Scope(environment.loop(), messenger);
        List<WitnessRepair> repairs = shards.entrySet().stream()
                .map(entry -> new WitnessRepair(
                        environment, new LogRepair.Target(scope, entry.getKey(), entry.getValue()::getActiveLog)))
                .toList();
        scope.repeat(MAINTENANCE_INTERVAL_MS, () -> {
            capacity.measureDisk();
            repairs.forEach(WitnessRepair::repairIfDamaged);
            store.completeRepair();
        });
    }

    /**
     * Returns whether the sender's topology has this witness in the wrong group. An answer would let the sender count a
     * quorum that does not intersect those of the shard's other nodes.
     */
    private boolean isForOtherGroup(Envelope envelope) {
        String group = switch (envelope.getMessageCase()) {
            case WITNESS_APPEND -> envelope.getWitnessAppend().getWitnessGroup();
            case SEAL -> envelope.getSeal().getWitnessGroup();
            case WITNESS_QUERY -> envelope.getWitnessQuery().getWitnessGroup();
            case PROMISE_QUERY -> envelope.getPromiseQuery().getWitnessGroup();
            default -> "";
        };
        return !group.isEmpty() && !group.equals(witnessGroup);
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        if (isForOtherGroup(envelope)) {
            return;
        }
        switch (envelope.getMessageCase()) {
            case PROMISE_QUERY ->
                messenger.send(peer, Protos.createReply(envelope).setPromiseReply(getPromises()));
            case CONFIGURATION_QUERY ->
                messenger.send(
                        peer,
                        Protos.createReply(envelope)
                                .setConfigurationReport(
                                        AgreedFields.createReport(environment.getTopology(), envelope.getShard())));
            case PROMISE_REPLY, COORDINATOR_REPLY -> messenger.receiveReply(peer, envelope);
            case RECORDER_PROBE, GRANT_REQUEST, GRANT_QUERY -> messenger.send(peer, recorder.handleRequest(envelope));
            default -> {
                WitnessShard shard = shards.get(envelope.getShard());
                if (shard != null && (serving || isUnfencedLogRead(envelope))) {
                    // A coordinator may have sent a seal for the candidate, which gets the reply.
                    receiveForShard(
                            shard,
                            envelope.hasSeal() ? envelope.getSeal().getGrant().getNode() : peer,
                            envelope);
                }
            }
        }
    }

    /** These reads rely on no promise. A witness that restarts after the loss of its peers never serves, but has records. */
    private static boolean isUnfencedLogRead(Envelope envelope) {
        ChunkRead read = envelope.getChunkRead();
        return envelope.hasSalvageRead()
                || envelope.getWitnessQuery().getLogOnly()
                || (envelope.hasChunkRead() && !read.hasGrant() && read.getContent() == ChunkRead.Content.RECORDS);
    }

    private History getHistory(int shard) {
        WitnessShard state = shards.get(shard);
        return state == null ? Histories.EMPTY : state.getHistory();
    }

    /** A write without a history is from a new cluster's first candidate, whose history is not known to be {@code own}. */
    private static boolean mayBeOfOtherHistory(History own, Envelope envelope) {
        return !Histories.admitsMessage(own, envelope)
                || (isWrite(envelope) && Histories.isEmpty(envelope.getHistory()) && !Histories.isEmpty(own));
    }

    private static boolean isWrite(Envelope envelope) {
        return envelope.hasWitnessAppend() || envelope.hasSeal();
    }

    private void receiveForShard(WitnessShard shard, String peer, Envelope envelope) {
        if (mayBeOfOtherHistory(shard.getHistory(), envelope)) {
            // The message answers no request. It only shows a node this witness's history.
            if (isWrite(envelope) || envelope.hasWitnessQuery()) {
                messenger.send(
                        peer,
                        Envelope.newBuilder()
                                .setShard(envelope.getShard())
                                .setWitnessStatus(WitnessStatus.getDefaultInstance()));
            }
            return;
        }
        if (envelope.getWitnessQuery().getDeposedEpoch() > 0) {
            shard.getLiveness().recordSurvival(envelope.getWitnessQuery().getDeposedEpoch());
        }
        if (envelope.getWitnessQuery().hasMissingRecord()) {
            missingRecords.observeCommit(
                    envelope.getShard(), peer, envelope.getWitnessQuery().getMissingRecord(), shard.getActiveLog());
        }
        switch (envelope.getMessageCase()) {
            case WITNESS_APPEND -> {
                heartbeats.recordAppend(envelope.getShard(), envelope.getWitnessAppend());
                shard.receiveAppend(
                        envelope.getWitnessAppend(),
                        envelope.getHistory(),
                        reply -> messenger.send(
                                peer,
                                Protos.createReply(envelope)
                                        .setWitnessAppendReply(missingRecords.attachFinding(reply))));
            }

            case SEAL ->
                shard.receiveSeal(
                        envelope.getSeal(),
                        status -> messenger.send(
                                peer, Protos.createReply(envelope).setWitnessStatus(status)));
            case WITNESS_QUERY -> answerQuery(shard, peer, envelope);
            case CHUNK_READ -> chunkReads.add(peer, envelope, shard::readPage);
            case FETCH ->
                fetchReplies.deferItem(() -> messenger.send(
                        peer, Protos.createReply(envelope).setFetchReply(shard.readCommitted(envelope.getFetch()))));
            case SALVAGE_READ ->
                messenger.send(
                        peer,
                        Protos.createReply(envelope)
                                .setSalvagePage(shard.readSalvage(
                                        envelope.getSalvageRead(),
                                        envelope.getSalvageRead()
                                                .getWitnessGroup()
                                                .equals(witnessGroup))));
            case CHUNK_PAGE -> messenger.receiveReply(peer, envelope);
            default -> {}
        }
    }

    private void answerQuery(WitnessShard shard, String peer, Envelope query) {
        if (query.getWitnessQuery().getProbe()) {
            store.sync(() -> messenger.send(
                    peer,
                    Protos.createReply(query)
                            .setWitnessStatus(shard.getStatus().toBuilder()
                                    .setHeartbeats(heartbeats.computeStatistics(query.getShard())))));
        } else {
            WitnessStatus status = query.getWitnessQuery().getLogOnly() ? shard.getLogStatus() : shard.getStatus();
            messenger.send(
                    peer,
                    Protos.createReply(query)
                            .setWitnessStatus(shard.addSample(
                                    status, query.getWitnessQuery().getSampleAfterPosition())));
        }
    }

    private PromiseReply getPromises() {
        PromiseReply.Builder reply = PromiseReply.newBuilder();
        shards.forEach((shard, state) -> {
            reply.putPromises(shard, state.getPromise()).putHistories(shard, state.getHistory());
            if (state.hasReceivedRecords()) {
                reply.addShardsWithRecords(shard);
            }
            if (state.isFormattedAndUnused()) {
                reply.addUnusedShards(shard);
            }
        });
        return reply.build();
    }
}
