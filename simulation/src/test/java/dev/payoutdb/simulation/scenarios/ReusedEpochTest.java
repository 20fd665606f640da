package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.ChangeFeedReader;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An undetected rollback makes a shard take its epoch numbers a second time, and the stopped {@code westReplica} keeps the abandoned history.
 * The parameters give the number of epochs that each history has after the first one of the rollback.
 */
class ReusedEpochTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final int LOST_PAYOUT_COUNT = 20;
    private static final int NEW_PAYOUT_COUNT = 5;

    private ClusterImage image;
    private Session lostSession;
    private String lostKey;
    private String lostAccountId;
    private List<String> newKeys;

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 1", "1, 1"})
    void refusesATokenOfTheAbandonedHistory(int lostEpochCount, int newEpochCount) {
        rollBack(lostEpochCount, newEpochCount);
        // The new history passes the token's position.
        writePayouts(2 * LOST_PAYOUT_COUNT);

        assertError(tryRead(lostSession, lostKey, NO_BUDGET), ErrorCode.TOKEN_LOST);
        assertError(tryRead(lostSession, newKeys.getFirst(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        assertError(tryWrite(lostSession, createRequest()), ErrorCode.TOKEN_LOST);
    }

    @SeededTest
    void acceptsATokenWithoutAnEpochId(long seed) {
        start(seed);
        Session session = createSession();
        String key = write(session, createRequest());
        LogPoint entry = session.getToken().getPoints(0).getFirst();
        awaitPromotionAfter(() -> operator.switchOver(0, ""));
        session.setToken(SessionToken.createEmpty(ClusterConfig.CLUSTER_ID)
                .advance(
                        0,
                        new Epoch(entry.getEpoch(), Epoch.NO_ID),
                        entry.getPosition(),
                        entry.getOriginFingerprint()));

        assertThat(tryRead(session, key, NO_BUDGET)).isInstanceOf(Result.Success.class);
        assertError(tryRead(session, "absent", NO_BUDGET), ErrorCode.NOT_FOUND);
    }

    @SeededTest
    void answersALookupWhileAnotherShardOfTheTokenIsDown(long seed) {
        start(seed, new ClusterConfig().setShardCount(2));
        Session session = createSession();
        write(session, clients.createRequest(1, 1));
        operator.switchOver(1, "");
        cluster.runFor(OBSERVATION_MS);
        cluster.getNodes(1).forEach(Machine::cutPower);
        cluster.runFor(OBSERVATION_MS);

        assertError(tryRead(session, createRequest().getIdempotencyKey(), NO_BUDGET), ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void movesAChangeCursorBackToTheFork(int lostEpochCount) {
        copyDisks(new ClusterConfig());
        writeLostHistory(lostEpochCount);
        ChangeFeedReader feed = new ChangeFeedReader(cluster, operator, 0);
        feed.verifyComplete(List.of());

        writeNewHistory(0);
        // The new history passes the cursor, and has another epoch.
        writePayouts(2 * LOST_PAYOUT_COUNT);
        awaitPromotionAfter(() -> operator.switchOver(0, ""));

        feed.verifyComplete(newKeys.stream().map(this::readPayout).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void promotesNoNodeOfTheAbandonedHistory(int lostEpochCount) {
        rollBack(lostEpochCount, 0);
        startOnlyTheForkedNode();

        assertNoPromotion();
        cluster.runFor(TIMEOUT_MS);
        assertThat(describeConditions(westReplica))
                .contains("abandoned history")
                .doesNotContain("old disks");
        assertRefused(tryRead(lostSession, lostKey, HOUR_BUDGET));

        awaitPromotionAfter(cluster::healAll);
        assertNewHistorySurvives();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "0, 2"})
    void reloadsTheForkedNodeWithoutAnswering(int lostEpochCount, int newEpochCount) {
        rollBack(lostEpochCount, newEpochCount);
        PacketFilter fetches = network.dropPackets(matchFrom(westReplica, MessageCase.FETCH));
        List<Packet> replies = recordPackets(matchFrom(westReplica, MessageCase.READ_REPLY));
        westReplica.start();
        // The router has no other node to ask.
        PacketFilter otherReads = network.dropPackets(packet -> packet.hasKind(MessageCase.READ_REQUEST)
                && !packet.destination().equals(westReplica.getName()));
        cluster.runFor(2_000);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertRefused(tryReadAccount(lostSession, lostAccountId));
        }
        assertThat(replies).isNotEmpty();
        otherReads.remove();
        fetches.remove();

        runUntil(
                "the node has the new history",
                () -> westReplica.getNode().getState().findPayout(newKeys.getLast()) != null);
        assertThat(westReplica.getNode().getState().findPayout(lostKey)).isNull();
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("abandoned_history");
    }

    /** The node is only cut off, and so has no reason to doubt its history. */
    @SeededTest
    void letsNoForkedNodeDeclareACurrentTokenLost(long seed) {
        copyDisks(seed, new ClusterConfig());
        runLostEpochs(0);
        isolate(westReplica);
        writeNewHistory(0);
        Session session = createSession();
        String key = write(session, createRequest());
        network.removeAllFilters();
        network.dropPackets(packet -> packet.involves(westReplica.getName())
                ? !packet.source().startsWith("router") && !packet.destination().startsWith("router")
                : packet.hasKind(MessageCase.READ_REQUEST));
        List<Packet> replies = recordPackets(matchFrom(westReplica, MessageCase.READ_REPLY));
        cluster.runFor(2_000);
        String accountId = getAccountId(key);

        assertRefused(tryReadAccount(session, accountId));
        assertThat(replies).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fetchesNothingFromTheForkedNode(int lostEpochCount) {
        copyDisks(new ClusterConfig().set(Setting.WITNESS_RETENTION_POSITIONS, 0));
        eastReplica.cutPower();
        Machine.DiskImage rolledBackDisk = eastReplica.copyDisk();
        eastReplica.start();
        writeLostHistory(lostEpochCount);
        writeNewHistory(0);
        startOnlyTheForkedNode();
        cluster.runFor(2_000);
        List<Packet> copies = recordPackets(packet -> packet.source().equals(westReplica.getName())
                && packet.envelope().getFetchReply().getChunksCount() > 0);
        List<Packet> fetches = recordPackets(matchTo(westReplica, MessageCase.FETCH));

        eastReplica.restoreDisk(rolledBackDisk);
        eastReplica.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(fetches).isNotEmpty();
        assertThat(copies).isEmpty();
    }

    /** An empty node prefers the files of a peer in its own site. */
    @SeededTest
    void copiesNoFilesFromTheForkedNode(long seed) {
        copyDisks(seed, createEagerTrimming().set(Setting.FILE_COPY_MIN_POSITIONS, 0));
        writeLostHistory(0);
        writeNewHistory(0);
        network.dropPackets(matchFrom(westReplica, MessageCase.FETCH));
        westReplica.start();
        cluster.runFor(2_000);
        List<Packet> pages = recordPackets(matchFrom(westReplica, MessageCase.SNAPSHOT_PAGE));

        standby.destroy();
        standby.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(pages)
                .map(packet -> packet.envelope().getSnapshotPage())
                .anyMatch(SnapshotPage::getExpired)
                .allMatch(page -> page.getHeader().isEmpty());
        assertThat(standby.getNode().getState().findPayout(newKeys.getLast())).isNotNull();
    }

    /** The node was only cut off, so it tells the routers and the gateways of its epoch and that epoch's primary. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void paysAgainAfterARunningForkHasShownItsEpoch(int lostEpochCount) {
        copyDisks(new ClusterConfig());
        runLostEpochs(lostEpochCount);
        isolate(westReplica);
        writeNewHistory(0);

        network.removeAllFilters();
        cluster.runFor(OBSERVATION_MS);

        operator.setOutboxPaused(0, false);
        awaitReceipts(List.of(writePayout()));
        assertThat(westReplica.getNode().getState().findPayout(newKeys.getLast()))
                .isNotNull();
    }

    @SeededTest
    void promotesACurrentNodeAfterAnInterruptedCandidacy(long seed) {
        copyDisks(seed, new ClusterConfig());
        writeLostHistory(1);
        writeNewHistory(0);
        List<Machine> machines = listRolledBackMachines();
        machines.forEach(Machine::cutPower);
        PacketFilter seals = network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL));
        machines.forEach(Machine::start);
        awaitMatch(seals);
        machines.forEach(Machine::cutPower);
        seals.remove();

        awaitPromotionAfter(cluster::healAll);

        // The fork shows that there was a rollback, whose lost operator actions an operator must repeat.
        runUntil("a restore epoch starts", () -> getNewestLedger().getStart().hasRestore());
        cluster.runFor(3_000);
        confirmAndSignOff();
        assertNewHistorySurvives();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void forcesAFailoverToACurrentNodeBesideTheFork(int lostEpochCount) {
        rollBack(lostEpochCount, 0);
        network.dropPackets(matchFrom(westReplica, MessageCase.FETCH));
        westReplica.start();
        cluster.runFor(2_000);

        awaitPromotionAfter(
                () -> operator.forceFailover(standby, ClusterConfig.MAIN_WITNESS_GROUP, List.of(), _ -> {}));

        network.removeAllFilters();
        confirmAndSignOff();
        assertNewHistorySurvives();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void forcesAFailoverToTheForkOnlyWithWaivers(int lostEpochCount) {
        rollBack(lostEpochCount, 0);
        startOnlyTheForkedNode();
        cluster.runFor(OBSERVATION_MS);

        AdminResult refusal = awaitResult(
                onResult -> operator.forceFailover(westReplica, ClusterConfig.MAIN_WITNESS_GROUP, List.of(), onResult));
        assertThat(refusal.getLostWitnessesList())
                .containsExactlyInAnyOrder("witness-east", "witness-central", "witness-west");

        operator.forceFailover(westReplica, ClusterConfig.MAIN_WITNESS_GROUP);
        runUntil("the forced epoch starts", () -> getNewestLedger().isForced());
        cluster.runFor(OBSERVATION_MS);
        assertThat(cluster.getMachines(ProcessKind.WITNESS)).allMatch(Machine::isServingWitness);
        cluster.healAll();
        confirmAndSignOff();
        assertThat(readPayout(lostKey).getEvidence().getIdempotencyKey()).isEqualTo(lostKey);
    }

    /** With eager trimming, the witness's base is on the abandoned history too. */
    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "0, true", "2, true"})
    void refillsAWitnessThatReturnsWithTheAbandonedHistory(int lostEpochCount, boolean trimsEagerly) {
        Machine witness =
                returnForkedWitness(SEED, lostEpochCount, trimsEagerly ? createEagerTrimming() : new ClusterConfig());
        witness.start();

        runUntil(
                "the witness is readmitted",
                () -> cluster.getPrimary(0).getNode().getStatus().getPrimaryStatus().getWitnessesList().stream()
                                        .filter(peer -> peer.getReadmitted() && peer.getReachable())
                                        .count()
                                == 3
                        && witness.isServingWitness());
        cluster.runFor(OBSERVATION_MS);
        getWitness(Site.EAST).cutPower();
        awaitPromotionAfter(cluster.getPrimary(0)::cutPower);
        assertNewHistorySurvives();
    }

    /** After a power cut, the witness with the later abandoned epoch has the highest log, and the forked node continues it. */
    @SeededTest
    void promotesNoForkThatOnlyOneWitnessHas(long seed) {
        Machine witness = returnForkedWitness(seed, 2, new ClusterConfig());
        cluster.getMachines().forEach(Machine::cutPower);
        cluster.healAll();
        long epoch = getModel().getEpoch();

        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(epoch);
        witness.destroy();
        westReplica.cutPower();
        awaitPromotionAfter(witness::start);
        assertNewHistorySurvives();
        runUntil("nothing blocks the sign-off", getNewestLedger()::isReadyForSignOff);
        confirmAndSignOff();
    }

    /** Returns the stopped witness. */
    private Machine returnForkedWitness(long seed, int lostEpochCount, ClusterConfig config) {
        copyDisks(seed, config);
        writeLostHistory(lostEpochCount);
        Machine witness = getWitness(Site.CENTRAL);
        Machine.DiskImage abandonedDisk = witness.copyDisk();
        writeNewHistory(0);
        witness.restoreDisk(abandonedDisk);
        cluster.runFor(2_000);
        return witness;
    }

    private void rollBack(int lostEpochCount, int newEpochCount) {
        copyDisks(new ClusterConfig());
        writeLostHistory(lostEpochCount);
        writeNewHistory(newEpochCount);
    }

    private void copyDisks(ClusterConfig config) {
        copyDisks(SEED, config);
    }

    /** The outbox is paused, so no receipt will reveal the rollback. */
    private void copyDisks(long seed, ClusterConfig config) {
        start(seed, config);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        image = new ClusterImage(cluster, listRolledBackMachines());
    }

    private void runLostEpochs(int epochCount) {
        startEpochs(epochCount);
        writePayouts(LOST_PAYOUT_COUNT);
        lostSession = createSession();
        lostKey = write(lostSession, createRequest());
        lostAccountId = getAccountId(lostKey);
        cluster.runFor(2_000);
    }

    private void writeLostHistory(int epochCount) {
        runLostEpochs(epochCount);
        westReplica.cutPower();
    }

    private void writeNewHistory(int epochCount) {
        image.restoreDisks();
        startEpochs(epochCount);
        newKeys = writePayouts(NEW_PAYOUT_COUNT);
        cluster.runFor(2_000);
    }

    private void startEpochs(int laterEpochCount) {
        awaitPromotionAfter(() -> listRolledBackMachines().forEach(Machine::start));
        awaitSignOff();
        for (int index = 0; index < laterEpochCount; index++) {
            cluster.runFor(OBSERVATION_MS);
            awaitPromotionAfter(() -> operator.switchOver(0, ""));
        }
        cluster.runFor(OBSERVATION_MS);
    }

    private List<Machine> listRolledBackMachines() {
        return cluster.getOtherMachines(List.of(westReplica));
    }

    private void startOnlyTheForkedNode() {
        cluster.getNodes(0).forEach(Machine::cutPower);
        westReplica.start();
    }

    private Result<StoredAccount> tryReadAccount(Session session, String accountId) {
        return this.<Response<StoredAccount>>awaitResult(
                        onResponse -> session.readAccount(accountId, NO_BUDGET, onResponse))
                .result();
    }

    private String getAccountId(String key) {
        return Optional.ofNullable(getModel().findPayout(key))
                .orElseThrow()
                .getEvidence()
                .getAccountId();
    }

    private void assertNewHistorySurvives() {
        assertThat(newKeys)
                .allSatisfy(key -> assertThat(readPayout(key).getState()).isIn(PayoutState.PENDING, PayoutState.PAID));
    }

    private static String describeConditions(Machine node) {
        return node.listConditions().stream()
                .map(condition -> condition.getMessage())
                .collect(Collectors.joining(" "));
    }

    @Override
    @AfterEach
    void auditFinalState() {
        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);
        operator.setOutboxPaused(0, false);
        super.auditFinalState();
    }
}
