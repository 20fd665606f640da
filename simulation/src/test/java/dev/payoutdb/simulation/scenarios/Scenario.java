package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.audit.FinalAudit;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.LogModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.runtime.SimulatedNetwork;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.OperatorRoutine;
import dev.payoutdb.simulation.workload.Results;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/**
 * The base of the scripted tests. The monitor and the sessions check every step, and each test ends with the final
 * audit. {@code -Dsimulation.trace=EVENTS} or {@code MESSAGES} prints the run.
 */
abstract class Scenario {
    static final long TIMEOUT_MS = 30_000;
    private static final long RETRY_INTERVAL_MS = 100;
    private static final long SEED_WITHOUT_DELEGATION = 1;
    /** Long enough for every follower to have started a candidacy, if it were going to. */
    static final long OBSERVATION_MS = 8_000;

    static final OptionalLong NO_BUDGET = OptionalLong.empty();
    static final OptionalLong ZERO_BUDGET = OptionalLong.of(0);
    static final OptionalLong HOUR_BUDGET = OptionalLong.of(3_600_000);

    SimulatedCluster cluster;
    SimulatedNetwork network;
    SimulatedBank bank;
    Clients clients;
    Operator operator;
    Machine firstPrimary;
    Machine standby;
    Machine eastReplica;
    Machine westReplica;
    private boolean delegatedClaimsEnabled = true;

    void start(long seed) {
        start(seed, new ClusterConfig());
    }

    /** Starts a cluster, and waits until it serves with full redundancy. */
    void start(long seed, ClusterConfig config) {
        createCluster(seed, config);
        cluster.healAll();
        cluster.getShards()
                .forEach(shard -> runUntil("the new cluster serves", cluster.getModel(shard)::areLedgersSignedOff));
        cluster.runFor(1_000);
    }

    /** Creates a cluster whose processes have not started yet. */
    void createCluster(long seed, ClusterConfig config) {
        delegatedClaimsEnabled &= seed != SEED_WITHOUT_DELEGATION;
        config.set(Setting.DELEGATED_CLAIMS_ENABLED, delegatesClaims() ? 1 : 0);
        Trace.Level level = Trace.Level.valueOf(System.getProperty("simulation.trace", "OFF"));
        cluster = new SimulatedCluster(World.create(seed, level, System.out::println), config);
        network = cluster.getNetwork();
        bank = cluster.getBank();
        clients = new Clients(cluster);
        operator = new Operator(cluster);
        firstPrimary = getMachine("node-0-0");
        standby = getMachine("node-0-1");
        eastReplica = getMachine("node-0-2");
        westReplica = getMachine("node-0-4");
    }

    /** Claims are delegated, as by default. One seed has the routers send them, so that a claim and its payout are separate chunks. */
    boolean delegatesClaims() {
        return delegatedClaimsEnabled;
    }

    /** Call it before the start, in a script whose workload is sized for two commits of each payout. */
    void disableDelegatedClaims() {
        delegatedClaimsEnabled = false;
    }

    @AfterEach
    void auditFinalState() {
        cluster.healAll();
        new OperatorRoutine(operator, clients).start();
        FinalAudit audit = new FinalAudit(cluster, clients, operator);
        audit.verifyShardsPay();
        audit.verifyConvergence();
    }

    /** Returns settings under which witnesses and nodes trim as early as the protocol allows. */
    static ClusterConfig createEagerTrimming() {
        return new ClusterConfig()
                .set(Setting.WITNESS_RETENTION_POSITIONS, 0)
                .set(Setting.NODE_RETENTION_POSITIONS, 0)
                .set(Setting.STATE_FLUSH_POSITIONS, 1)
                .set(Setting.STATE_WRITE_INTERVAL_MS, 100)
                .set(Setting.LOG_SEGMENT_BYTES, 1_024);
    }

    Machine getMachine(String name) {
        return cluster.getMachine(name);
    }

    Machine getWitness(Site site) {
        return getMachine("witness-" + site.getName());
    }

    LogModel getModel() {
        return cluster.getModel(0);
    }

    LedgerModel getNewestLedger() {
        return getModel().getLedgers().lastEntry().getValue();
    }

    long countPath(String pathName) {
        return cluster.getWorld().trace().getCoverage().getOrDefault(pathName, 0L);
    }

    void runUntil(String description, BooleanSupplier condition) {
        cluster.runUntil(description, TIMEOUT_MS, condition);
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        return cluster.awaitResult(TIMEOUT_MS, operation);
    }

    /** Runs {@code fault}, and waits until a later epoch has started. */
    void awaitPromotionAfter(Runnable fault) {
        long epoch = getModel().getEpoch();
        fault.run();
        runUntil("an epoch after " + epoch + " starts", () -> getModel().getEpoch() > epoch);
    }

    /** Returns the milliseconds from {@code fault} until a later epoch has started. */
    long timePromotion(Runnable fault) {
        long startMs = cluster.getWorld().scheduler().getNowMs();
        awaitPromotionAfter(fault);
        return cluster.getWorld().scheduler().getNowMs() - startMs;
    }

    void awaitSignOff() {
        runUntil("all ledgers are signed off", () -> getModel().areLedgersSignedOff());
    }

    void awaitMatch(PacketFilter filter) {
        runUntil("the filter matches a packet", () -> filter.getMatchCount() > 0);
    }

    void awaitReceipts(List<String> keys) {
        runUntil("the bank receives " + keys, () -> keys.stream().allMatch(key -> bank.findReceipt(key) != null));
    }

    void assertNoPromotion() {
        long epoch = getModel().getEpoch();
        cluster.runFor(OBSERVATION_MS);
        assertThat(getModel().getEpoch()).as("epoch").isEqualTo(epoch);
    }

    static void restart(Machine machine) {
        machine.crash();
        machine.start();
    }

    LogChunk getChunk(String key) {
        return requireNonNull(getModel().findPayout(key)).getCreation().chunk().getChunk();
    }

    void flipBit(Machine machine, String key) {
        machine.damageJournal(disk -> disk.flipBitIn(getChunk(key).getEvidence()));
    }

    PacketFilter stallReplication() {
        return network.dropPackets(Packet::isReplication);
    }

    /** Makes followers depend on the streams of nodes, as when the witnesses have trimmed what they lack. */
    void blockSecondPath() {
        network.dropPackets(packet -> packet.hasKind(MessageCase.FETCH)
                && getMachine(packet.destination()).getSpec().kind() == ProcessKind.WITNESS);
    }

    PacketFilter isolate(Machine... machines) {
        return isolate(List.of(machines));
    }

    PacketFilter isolate(List<Machine> side) {
        return network.dropPackets(SimulatedCluster.matchPartition(side, cluster.getOtherMachines(side)));
    }

    /** Runs {@code writer} while every outbox is paused, so that its payouts form a backlog without an outage of the bank. */
    <T> T writeWhilePaused(Supplier<T> writer) {
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, true));
        cluster.runFor(1_000);
        T result = writer.get();
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, false));
        return result;
    }

    void setBankConnected(boolean connected) {
        cluster.getMachines(ProcessKind.GATEWAY).forEach(gateway -> bank.setConnected(gateway.getName(), connected));
    }

    /** Returns a list that receives every matching packet sent from now on. */
    List<Packet> recordPackets(Predicate<Packet> predicate) {
        List<Packet> packets = new ArrayList<>();
        network.addSendObserver(packet -> {
            if (predicate.test(packet)) {
                packets.add(packet);
            }
        });
        return packets;
    }

    static Predicate<Packet> matchFrom(Machine source, MessageCase kind) {
        return packet -> packet.hasKind(kind) && packet.source().equals(source.getName());
    }

    static Predicate<Packet> matchTo(Machine destination, MessageCase kind) {
        return packet -> packet.hasKind(kind) && packet.destination().equals(destination.getName());
    }

    static boolean isBatchHandover(Packet packet) {
        return packet.envelope().getHandover().getBodiesCount() > 0;
    }

    static boolean isBodyRead(Packet packet) {
        return packet.envelope().getChunkRead().getContent() == ChunkRead.Content.BODIES;
    }

    /** Matches the appends to witnesses that carry a record of {@code kind}, from {@code firstPosition} on. */
    static Predicate<Packet> matchAppends(LogRecord.KindCase kind, long firstPosition) {
        return packet -> packet.envelope().getWitnessAppend().getChunksList().stream()
                .filter(chunk -> chunk.getFirstPosition() >= firstPosition)
                .flatMap(chunk -> Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList().stream())
                .anyMatch(record -> record.getKindCase() == kind);
    }

    /** Matches the appends that carry a record of {@code kind} which is not committed yet. */
    Predicate<Packet> matchNewAppends(LogRecord.KindCase kind) {
        return matchAppends(kind, cluster.getMonitor().getHistory(0).getCommittedPosition() + 1);
    }

    PayoutRequest createRequest() {
        return clients.createRequest(0, 0);
    }

    Session createSession() {
        return clients.createSession(getMachine("router-west").isRunning() ? Site.WEST : Site.EAST);
    }

    /** Sends {@code request}, and returns a list that will receive its result. */
    List<Result<WrittenPayout>> sendWrite(Session session, PayoutRequest request) {
        List<Result<WrittenPayout>> results = new ArrayList<>();
        session.writePayouts(List.of(request), results::addAll);
        return results;
    }

    /** Writes {@code request}. While its shard's writes are refused at once, it tries again until the write timeout. */
    Result<WrittenPayout> tryWrite(Session session, PayoutRequest request) {
        Scheduler scheduler = cluster.getWorld().scheduler();
        long deadlineMs = scheduler.getNowMs() + cluster.getTopology().getSetting(Setting.WRITE_TIMEOUT_MS);
        Result<WrittenPayout> result = tryWriteOnce(session, request);
        while (result instanceof Result.Failure<WrittenPayout>(RouterError error)
                && error.code() == ErrorCode.SHARD_UNAVAILABLE
                && !error.outcomeUnknown()
                && scheduler.getNowMs() + RETRY_INTERVAL_MS < deadlineMs) {
            cluster.runFor(RETRY_INTERVAL_MS);
            result = tryWriteOnce(session, request);
        }
        return result;
    }

    Result<WrittenPayout> tryWriteOnce(Session session, PayoutRequest request) {
        List<Result<WrittenPayout>> results = sendWrite(session, request);
        runUntil("the write is answered", () -> !results.isEmpty());
        return results.getFirst();
    }

    /** Writes {@code request}, which must be acknowledged, and returns its key. */
    String write(Session session, PayoutRequest request) {
        assertThat(tryWrite(session, request)).isInstanceOf(Result.Success.class);
        return request.getIdempotencyKey();
    }

    String writePayout() {
        return write(createSession(), createRequest());
    }

    /** Writes payouts one after another, and returns their keys. */
    List<String> writePayouts(int count) {
        return Stream.generate(this::writePayout).limit(count).toList();
    }

    Result<StoredPayout> tryRead(Session session, String key, OptionalLong budgetMs) {
        return this.<Response<StoredPayout>>awaitResult(
                        onResponse -> session.readPayout(key, null, budgetMs, onResponse))
                .result();
    }

    /** Reads the current version of {@code key} until it satisfies {@code condition}. */
    StoredPayout awaitPayout(String key, Predicate<StoredPayout> condition) {
        long deadlineMs = cluster.getWorld().scheduler().getNowMs() + TIMEOUT_MS;
        while (true) {
            Result<StoredPayout> result = tryRead(createSession(), key, ZERO_BUDGET);
            Optional<StoredPayout> payout = Results.findValue(result).filter(condition);
            if (payout.isPresent()) {
                return payout.get();
            }
            assertThat(cluster.getWorld().scheduler().getNowMs())
                    .as("time, with result=%s", result)
                    .isLessThan(deadlineMs);
            cluster.runFor(100);
        }
    }

    StoredPayout readPayout(String key) {
        return awaitPayout(key, _ -> true);
    }

    StoredPayout awaitState(String key, PayoutState state) {
        return awaitPayout(key, payout -> payout.getState() == state);
    }

    StoredPayout awaitGapStatus(String key, GapStatus status) {
        return awaitPayout(key, payout -> payout.getGapStatus() == status);
    }

    /** Leaves a primary whose log begins after the end of both nodes in west. Returns the stall of west. */
    PacketFilter promoteReloadedReplicaWhileWestLags() {
        blockSecondPath();
        writePayouts(3);
        cluster.runFor(2_000);
        PacketFilter stall = network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        writePayouts(3);
        // A snapshot has only the rows that its source has written.
        cluster.runFor(1_000);
        eastReplica.destroy();
        eastReplica.start();
        cluster.runFor(3_000);
        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));
        cluster.runFor(3_000);
        return stall;
    }

    static void assertRefused(Result<?> result) {
        assertThat(Results.findErrorCode(result).orElse(null))
                .as("error code of %s", result)
                .isIn(
                        ErrorCode.SHARD_UNAVAILABLE,
                        ErrorCode.STALENESS_BUDGET_EXCEEDED,
                        ErrorCode.TOKEN_NOT_REACHED,
                        ErrorCode.OVERLOADED);
    }

    static void assertError(Result<?> result, ErrorCode expected) {
        assertThat(Results.findErrorCode(result)).as("error code of %s", result).contains(expected);
    }
}
