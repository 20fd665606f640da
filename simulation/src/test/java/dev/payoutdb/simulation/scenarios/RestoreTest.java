package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.ShardHistory;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.OperatorRoutine;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that start from a backup or from rolled-back disks. The bank itself fails a test at a key's second arrival. */
class RestoreTest extends ForcedScenario {
    /** Lets a follower write its applied state to its store. */
    private static final long STATE_WRITE_MS = 3_000;

    private ClusterImage copyAllDisks() {
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        return image;
    }

    private ShardBackup createBackup(int shard) {
        cluster.runFor(STATE_WRITE_MS);
        return ShardBackup.create(cluster.getNodes(shard).getLast());
    }

    private void restoreBackups(ShardBackup... backups) {
        ShardBackup.restoreCluster(cluster, List.of(backups));
        awaitPromotionAfter(cluster::healAll);
        awaitRestoreEpochs();
    }

    private void awaitRestoreEpochs() {
        for (int shard : cluster.getShards()) {
            runUntil(
                    "a restore epoch starts",
                    () -> cluster.getModel(shard)
                                    .getLedgers()
                                    .lastEntry()
                                    .getValue()
                                    .getStart()
                                    .getCause()
                            == PromotionCause.RESTORE);
        }
        cluster.runFor(3_000);
    }

    private String writeUnsentPayout(PayoutRequest request) {
        setBankConnected(false);
        cluster.runFor(1_000);
        return write(createSession(), request);
    }

    private PayoutRequest payNewPayout(Session session) {
        PayoutRequest request = createRequest();
        awaitReceipts(List.of(write(session, request)));
        return request;
    }

    /** Advances the log by {@code count} positions while the shard refuses writes. */
    private void commitOperatorActions(int count) {
        cluster.runFor(OBSERVATION_MS);
        ShardHistory history = cluster.getMonitor().getHistory(0);
        long expectedPosition = history.getCommittedPosition() + count;
        for (int attempt = 0; attempt < 10 * count && history.getCommittedPosition() < expectedPosition; attempt++) {
            operator.setPrimaryPinned(0, false);
            cluster.runFor(50);
        }
        assertThat(history.getCommittedPosition()).isGreaterThanOrEqualTo(expectedPosition);
    }

    private History getHistoryId() {
        return cluster.getPrimary(0).getNode().getState().getHeader().getHistory();
    }

    @SeededTest
    void detectsRolledBackDisksByTheReceiptOfALostPayout(long seed) {
        start(seed);
        ClusterImage image = copyAllDisks();
        Session lostSession = createSession();
        PayoutRequest lost = payNewPayout(lostSession);

        image.restoreDisks();
        cluster.healAll();
        awaitRestoreEpochs();

        assertRefused(tryWrite(createSession(), lost));
        assertError(tryRead(lostSession, lost.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        confirmAndSignOff();
        assertThat(readPayout(write(createSession(), lost)).getGapStatus()).isEqualTo(GapStatus.RECONSTRUCTED);
    }

    @SeededTest
    void detectsRolledBackDisksByTheReceiptOfAPayoutThatLooksUnsent(long seed) {
        start(seed);
        String key = writeUnsentPayout(createRequest());
        ClusterImage image = copyAllDisks();
        awaitReceipts(List.of(key));

        image.restoreDisks();
        cluster.healAll();

        awaitRestoreEpochs();
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void acceptsTheTokenOfAPayoutThatChangedBeforeRolledBackDisksWereDetected(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest request = createRequest();
        awaitState(write(createSession(), request), PayoutState.UNCERTAIN);
        bank.clearFaults();
        ClusterImage image = copyAllDisks();
        payNewPayout(createSession());
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        ShardState state = cluster.getPrimary(0).getNode().getState();
        operator.resolve(state.getPayout(request.getIdempotencyKey()), PayoutState.CANCELLED);
        cluster.runFor(1_000);
        assertThat(state.getPayout(request.getIdempotencyKey()).getVersionEpoch())
                .isEqualTo(getModel().getEpoch());
        reads.remove();
        awaitRestoreEpochs();
        signOffWithoutResume(0);

        Session payoutReader = createSession();
        assertThat(tryRead(payoutReader, request.getIdempotencyKey(), ZERO_BUDGET))
                .isInstanceOf(Result.Success.class);
        Session accountReader = createSession();
        accountReader.readAccount(request.getAccountId(), ZERO_BUDGET, _ -> {});
        cluster.runFor(2_000);

        write(payoutReader, createRequest());
        write(accountReader, createRequest());
    }

    @SeededTest
    void losesATokenOfALaterEpochThatBothHistoriesUsed(long seed) {
        start(seed);
        ClusterImage image = copyAllDisks();
        cluster.runFor(3_000);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        long reusedEpoch = getModel().getEpoch();
        Session lostSession = createSession();
        PayoutRequest lost = payNewPayout(lostSession);
        SessionToken lostToken = lostSession.getToken();
        long lostPosition = cluster.getMonitor().getHistory(0).getCommittedPosition();
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        assertThat(getModel().getEpoch()).isEqualTo(reusedEpoch);
        commitOperatorActions(60);
        assertThat(cluster.getMonitor().getHistory(0).getCommittedPosition()).isGreaterThan(lostPosition);
        cluster.runFor(1_000);
        reads.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();

        assertError(tryRead(lostSession, lost.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        // A token of an earlier release has no epoch ID, so only the rule for superseded epochs can tell.
        LogPoint entry = lostToken.getPoints(0).getLast();
        lostSession.setToken(SessionToken.createEmpty(ClusterConfig.CLUSTER_ID)
                .advance(
                        0,
                        new Epoch(entry.getEpoch(), Epoch.NO_ID),
                        entry.getPosition(),
                        entry.getOriginFingerprint()));
        assertError(tryRead(lostSession, lost.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
    }

    @SeededTest
    void keepsTheBlockerWhenTheFirstPrimaryDiesDuringItsScan(long seed) {
        start(seed);
        ClusterImage image = copyAllDisks();
        Session lostSession = createSession();
        PayoutRequest lost = payNewPayout(lostSession);
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        assertRefused(tryRead(createSession(), lost.getIdempotencyKey(), ZERO_BUDGET));
        // These records use the epoch and the position of the lost session's token again.
        commitOperatorActions(20);
        assertRefused(tryWrite(createSession(), lost));

        awaitPromotionAfter(cluster.getPrimary(0)::destroy);
        cluster.runFor(OBSERVATION_MS);
        assertThat(getNewestLedger().getStart().getAssumption()).isEqualTo(SealAssumption.NO_ASSUMPTION);
        assertThat(bank.getReceipts()).hasSize(1);
        reads.remove();

        awaitRestoreEpochs();
        assertError(tryRead(lostSession, lost.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        confirmAndSignOff();
        assertThat(countPath("fetch.diverged")).isZero();
    }

    @SeededTest
    void detectsRolledBackDisksByTheEpochThatAGatewayRemembers(long seed) {
        start(seed);
        ClusterImage image = new ClusterImage(
                cluster,
                cluster.findMachines(machine -> !List.of(ProcessKind.GATEWAY, ProcessKind.ROUTER)
                        .contains(machine.getSpec().kind())));
        awaitPromotionAfter(cluster::healAll);
        for (int count = 0; count < 2; count++) {
            cluster.runFor(3_000);
            awaitPromotionAfter(() -> operator.switchOver(0, ""));
        }
        cluster.runFor(1_000);

        image.restoreDisks();
        cluster.healAll();

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    @SeededTest
    void detectsRolledBackDisksByAFollowerThatKeptItsOwn(long seed) {
        PacketFilter reports = restoreAllButOneReplica(seed, new ClusterConfig());
        runUntil("a new epoch starts", () -> getModel().getEpoch() > 1);
        reports.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    @SeededTest
    void detectsRolledBackDisksByAFollowerThatReportsAfterTheReceiptScan(long seed) {
        // With a lag bound, the first scan confirms nothing, so the report would not be late.
        PacketFilter reports = restoreAllButOneReplica(
                seed, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 0).set(Setting.REFUSAL_LOOKUP_DELAY_MS, 0));
        // Otherwise the witnesses would reveal the replica's records before its report does.
        cluster.getMachines(ProcessKind.WITNESS)
                .forEach(witness -> network.dropPackets(
                        packet -> packet.involves(eastReplica.getName()) && packet.involves(witness.getName())));

        List<Packet> scanPages =
                recordPackets(packet -> packet.envelope().getReceiptPage().hasLogCursor());
        runUntil("the receipt log is read", () -> !scanPages.isEmpty());
        cluster.runFor(500);
        reports.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    /** Returns the filter of the replica's reports, with which no old node would be promoted. */
    private PacketFilter restoreAllButOneReplica(long seed, ClusterConfig config) {
        start(seed, config);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(eastReplica)));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        writeUnsentPayout(createRequest());
        cluster.runFor(1_000);
        image.restoreDisks();
        cluster.healAll();
        return network.dropPackets(matchFrom(eastReplica, MessageCase.FOLLOWER_REPORT));
    }

    @SeededTest
    void detectsRolledBackDisksByAFollowerWhosePositionTheNewHistoryHasPassed(long seed) {
        start(seed);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(eastReplica)));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        String lostKey = writeUnsentPayout(createRequest());
        cluster.runFor(1_000);
        long lostEpoch = getModel().getEpoch();
        long lostPosition = eastReplica.getNode().getState().getApplied().getPosition();

        image.restoreDisks();
        cluster.healAll();
        PacketFilter isolation = isolate(eastReplica);
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        commitOperatorActions(20);
        assertThat(getModel().getEpoch()).isEqualTo(lostEpoch);
        assertThat(cluster.getMonitor().getHistory(0).getCommittedPosition()).isGreaterThan(lostPosition);
        isolation.remove();
        cluster.runFor(2_000);
        reads.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
        runUntil(
                "the follower replaces its state",
                () -> eastReplica.getNode().getState().permits(ShardOperation.READ_ROWS)
                        && eastReplica.getNode().getState().findPayout(lostKey) == null);
    }

    @SeededTest
    void failsOverAfterARestoreWhileTheBodySearchIsUnfinished(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        PacketFilter stall = stallReplication();
        String key = writeUnsentPayout(createRequest());
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        awaitSignOff();
        cluster.reloadTopology(new ClusterConfig());
        cluster.runFor(OBSERVATION_MS);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);

        ShardBackup.restoreCluster(cluster, List.of(createBackup(0)));
        cluster.healAll();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        awaitRestoreEpochs();
        awaitPromotionAfter(cluster.getPrimary(0)::crash);

        search.remove();
        cluster.runFor(1_000);
        getModel().getLedgers().values().stream()
                .filter(LedgerModel::isForced)
                .forEach(ledger -> operator.confirmFence(0, ledger.getEpoch()));
    }

    @SeededTest
    void detectsRolledBackDisksAtAProviderThatOnlyTheLostHistoryUsed(long seed) {
        start(seed);
        ClusterImage image = copyAllDisks();
        PayoutRequest lost = payAtSecondBank();

        image.restoreDisks();
        cluster.healAll();

        awaitRestoreEpochs();
        confirmAndSignOff();
        awaitState(write(createSession(), lost), PayoutState.PAID);
    }

    @SeededTest
    void readsBothProvidersThatWereUsedSinceTheBackup(long seed) {
        start(seed);
        ShardBackup backup = createBackup(0);
        List<PayoutRequest> lost = List.of(payNewPayout(createSession()), payAtSecondBank());

        restoreBackups(backup);

        confirmAndSignOff();
        lost.forEach(request -> awaitState(write(createSession(), request), PayoutState.PAID));
    }

    @SeededTest
    void readsAProviderThatOnlyTheGatewaysNamedBeforeTheCopy(long seed) {
        start(seed);
        nameSecondBank(cluster.getMachines(ProcessKind.GATEWAY));
        cluster.runFor(20_000);
        ClusterImage image = copyAllDisks();
        PayoutRequest lost = payAtSecondBank();
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reports = network.dropPackets(
                packet -> packet.envelope().getConfigurationReport().getReadyProvidersCount() > 0);
        cluster.runFor(3_000);

        sendWrite(createSession(), lost);
        reports.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    @SeededTest
    void refusesAReplacementBeforeTheLostOneIsFound(long seed) {
        start(seed);
        PayoutRequest original = writeCancelledPayout(createRequest());
        ClusterImage image = copyAllDisks();
        awaitReceipts(List.of(write(createSession(), createReplacement(original))));

        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.holdPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        assertRefused(tryWrite(createSession(), createReplacement(original)));
        reads.remove();
        awaitRestoreEpochs();
        confirmAndSignOff();

        assertThat(tryWrite(createSession(), createReplacement(original))).isInstanceOf(Result.Failure.class);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @SeededTest
    void stopsAReplacementOfTheBackupIfAnotherHistoryHasPaidItsOwn(long seed) {
        start(seed);
        PayoutRequest original = writeCancelledPayout(createRequest());
        ShardBackup older = createBackup(0);
        String unsentKey = writeUnsentPayout(createReplacement(original));
        ShardBackup newer = createBackup(0);
        restoreBackups(older);
        confirmAndSignOff();
        awaitReceipts(List.of(write(createSession(), createReplacement(original))));

        restoreBackups(newer);
        confirmAndSignOff();

        assertThat(awaitState(unsentKey, PayoutState.UNCERTAIN).getConflictingReceiptsList())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 1", "1, 1"})
    void givesNoLostKeyToAnotherAccount(int claimShard, int otherAccountShard) {
        start(2, new ClusterConfig().setShardCount(2));
        ClusterImage image = copyAllDisks();
        cluster.runFor(TIMEOUT_MS);
        PayoutRequest lost = clients.createRequest(0, claimShard);
        awaitReceipts(List.of(write(createSession(), lost)));
        PayoutRequest reused = clients.createRequest(otherAccountShard, claimShard).toBuilder()
                .setIdempotencyKey(lost.getIdempotencyKey())
                .build();
        assertThat(reused.getAccountId()).isNotEqualTo(lost.getAccountId());

        image.restoreDisks();
        cluster.healAll();
        // Only the shard of the key is slow to read the bank's log.
        PacketFilter reads = network.holdPackets(packet ->
                packet.hasKind(MessageCase.RECEIPT_READ) && packet.envelope().getShard() == claimShard);
        cluster.runFor(OBSERVATION_MS);
        assertRefused(tryWrite(createSession(), reused));
        reads.remove();
        OperatorRoutine routine = new OperatorRoutine(operator, clients);
        routine.keepConfirmingFences();
        routine.start();
        cluster.runFor(TIMEOUT_MS);

        assertError(tryWrite(createSession(), reused), ErrorCode.IDEMPOTENCY_CONFLICT);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @SeededTest
    void restoresABackupThatWasTakenDuringAReconciliation(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        PacketFilter stall = stallReplication();
        PayoutRequest paid = payNewPayout(createSession());
        PayoutRequest unsent = createRequest();
        writeUnsentPayout(unsent);
        PacketFilter search =
                network.dropPackets(packet -> isBodyRead(packet) || packet.hasKind(MessageCase.RECEIPT_READ));
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        runUntil(
                "a follower has the epoch start",
                () -> westReplica.getNode().getState().getApplied().getEpoch() > 1);
        ShardBackup backup = createBackup(0);
        assertThat(westReplica.getNode().getState().getLedgers().areAllReconciled())
                .isFalse();
        search.remove();
        setBankConnected(true);
        awaitReceipts(List.of(unsent.getIdempotencyKey()));

        restoreBackups(backup);
        confirmAndSignOff();

        List.of(paid, unsent).forEach(request -> awaitState(write(createSession(), request), PayoutState.PAID));
        assertThat(bank.getReceipts()).hasSize(2);
    }

    @SeededTest
    void refusesASecondReplacementOfAnyLostPayoutOfAPaidChain(long seed) {
        start(seed);
        ShardBackup backup = createBackup(0);
        PayoutRequest first = writeCancelledPayout(createRequest());
        PayoutRequest middle = writeCancelledPayout(createReplacement(first));
        PayoutRequest direct = writeCancelledPayout(clients.createRequest(first.getAccountId()));
        setBankConnected(true);
        String replacementKey = write(createSession(), createReplacement(direct));
        awaitReceipts(List.of(replacementKey, write(createSession(), createReplacement(middle))));
        restoreBackups(backup);
        operator.settleContradictions(
                0,
                getModel().getEpoch(),
                List.of(first.getIdempotencyKey(), direct.getIdempotencyKey()),
                List.of(first.getAccountId()));
        cluster.runFor(1_000);
        confirmAndSignOff();

        for (PayoutRequest original : List.of(first, direct)) {
            operator.resolve(
                    awaitState(write(createSession(), original), PayoutState.UNCERTAIN), PayoutState.CANCELLED);
            assertThat(awaitState(original.getIdempotencyKey(), PayoutState.CANCELLED))
                    .matches(payout -> !PayoutOutcomes.isOwed(payout) && !payout.getConflictOpen());
            assertThat(tryWrite(createSession(), createReplacement(original))).isInstanceOf(Result.Failure.class);
        }
        assertThat(awaitState(direct.getIdempotencyKey(), PayoutState.CANCELLED).getReplacedBy())
                .isEqualTo(replacementKey);
    }

    /** Writes {@code request}, whose submission the bank then loses, and cancels it. */
    private PayoutRequest writeCancelledPayout(PayoutRequest request) {
        bank.setFaults(BankFaults.createLostRequests());
        operator.resolve(awaitState(write(createSession(), request), PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        awaitState(request.getIdempotencyKey(), PayoutState.CANCELLED);
        bank.clearFaults();
        return request;
    }

    private PayoutRequest createReplacement(PayoutRequest original) {
        return clients.createRequest(original.getAccountId()).toBuilder()
                .setReplaces(original.getIdempotencyKey())
                .build();
    }

    private void nameSecondBank(List<Machine> machines) {
        Topology edited = TopologyEdits.setProvider(
                cluster.getTopology(), new ProviderSpec("second", List.of(), List.of("bank")));
        machines.forEach(machine -> machine.setTopology(edited));
    }

    private PayoutRequest payAtSecondBank() {
        nameSecondBank(cluster.getMachines());
        cluster.runFor(OBSERVATION_MS);
        assertThat(cluster.getPrimary(0).getNode().getState().getConfiguration().getProvider())
                .isEqualTo("second");
        return payNewPayout(createSession());
    }

    @SeededTest
    void needsNoOperatorAfterAPowerCutWithAnOpenBatch(long seed) {
        start(seed);
        network.dropPackets(packet -> packet.hasKind(MessageCase.BATCH_REPORT));
        String key = payNewPayout(createSession()).getIdempotencyKey();

        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);

        awaitSignOff();
        assertThat(getNewestLedger().getStart().getAssumption()).isEqualTo(SealAssumption.RESTARTED_WITNESSES);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void waitsForAnOperatorIfTheSealNeededAnEmptyWitness(long seed) {
        start(seed);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        restart(getWitness(Site.CENTRAL));

        awaitPromotionAfter(getWitness(Site.EAST)::start);
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);

        assertThat(getNewestLedger().getStart().getAssumption()).isEqualTo(SealAssumption.EMPTY_WITNESS);
        assertThat(getNewestLedger().isReadyForSignOff()).isTrue();
        assertThat(bank.findReceipt(key)).isNull();
    }

    @SeededTest
    void assumesNothingWithOneEmptyWitnessAndALostPrimary(long seed) {
        start(seed);
        stallReplication();
        String key = writeUnsentPayout(createRequest());
        firstPrimary.destroy();
        getWitness(Site.CENTRAL).destroy();

        awaitPromotionAfter(getWitness(Site.CENTRAL)::start);

        awaitSignOff();
        assertThat(getNewestLedger().getStart().getAssumption()).isEqualTo(SealAssumption.NO_ASSUMPTION);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void waitsForTheFenceAfterARestoreAlthoughTheReceiptLogIsClean(long seed) {
        start(seed);
        String key = writeUnsentPayout(createRequest());
        ShardBackup backup = createBackup(0);
        bank.setFaults(BankFaults.createHeldRequests(120_000));
        setBankConnected(true);
        runUntil("the bank holds the request", () -> !bank.isSettled());

        restoreBackups(backup);
        operator.signOff(0, getModel().getEpoch());
        cluster.runFor(OBSERVATION_MS);

        assertThat(getNewestLedger().isSignedOff()).isFalse();
        assertThat(bank.findReceipt(key)).isNull();
        cluster.runUntil("the held request arrives", 120_000, bank::isSettled);
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void rebuildsAClaimThatIsOlderInOneShardsBackupThanItsPayoutInAnother(long seed) {
        start(seed, new ClusterConfig().setShardCount(3));
        ShardBackup withoutClaim = createBackup(0);
        PayoutRequest pending = clients.createRequest(1, 0);
        writeUnsentPayout(pending);
        PayoutRequest otherAccount = clients.createRequest(2, 0).toBuilder()
                .setIdempotencyKey(pending.getIdempotencyKey())
                .build();

        restoreBackups(withoutClaim, createBackup(1), createBackup(2));

        assertRefused(tryWrite(createSession(), otherAccount));
        confirmAndSignOff();
        assertError(tryWrite(createSession(), otherAccount), ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @SeededTest
    void givesEachRestoreOfOneBackupItsOwnEpochAndHistory(long seed) {
        start(seed);
        ShardBackup backup = createBackup(0);
        History original = getHistoryId();
        restoreBackups(backup);
        confirmAndSignOff();
        awaitPromotionAfter(() -> operator.switchOver(0, ""));
        Session lostSession = createSession();
        PayoutRequest lost = payNewPayout(lostSession);
        long lostEpoch = getModel().getEpoch();
        History first = getHistoryId();

        restoreBackups(backup);

        assertThat(getModel().getEpoch()).isGreaterThan(lostEpoch);
        assertThat(List.of(original.getId(), first.getId(), getHistoryId().getId()))
                .doesNotHaveDuplicates();
        assertThat(getHistoryId().getParentId()).isEqualTo(original.getId());
        confirmAndSignOff();
        assertError(tryRead(lostSession, lost.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        awaitState(write(createSession(), lost), PayoutState.PAID);
    }

    @SeededTest
    void startsFromTheOneRestoredNodeBesideEmptyOnes(long seed) {
        start(seed);
        String key = writeUnsentPayout(createRequest());
        ShardBackup.restoreCluster(cluster, List.of(createBackup(0)));
        cluster.getNodes(0).stream().filter(node -> !node.equals(westReplica)).forEach(Machine::destroy);
        cluster.getOtherMachines(List.of(westReplica)).forEach(Machine::start);
        cluster.runFor(2 * TIMEOUT_MS);

        cluster.healAll();

        awaitRestoreEpochs();
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

    /** Pays a payout after a backup, restores that backup, and returns the disk that {@code machine} had before. */
    private Machine.DiskImage restoreAndKeepDisk(Machine machine, boolean isSecondRestore) {
        ShardBackup backup = createBackup(0);
        if (isSecondRestore) {
            restoreBackups(backup);
            confirmAndSignOff();
        }
        payNewPayout(createSession());
        cluster.runFor(STATE_WRITE_MS);
        Machine.DiskImage disk = machine.copyDisk();
        ShardBackup.restoreCluster(cluster, List.of(backup));
        return disk;
    }

    @ParameterizedTest
    @CsvSource({"node-0-0, false", "node-0-1, false", "witness-east, false", "node-0-0, true", "witness-east, true"})
    void failsOverBesideADiskFromBeforeTheRestore(String name, boolean isSecondRestore) {
        start(2);
        Machine machine = getMachine(name);
        Machine.DiskImage disk = restoreAndKeepDisk(machine, isSecondRestore);
        awaitPromotionAfter(cluster::healAll);
        awaitRestoreEpochs();
        confirmAndSignOff();

        machine.installForeignDisk(disk);
        machine.start();
        cluster.runFor(TIMEOUT_MS);
        awaitPromotionAfter(() -> restart(cluster.getPrimary(0)));

        awaitState(writePayout(), PayoutState.PAID);
        cluster.runFor(3_000);
        assertThat(
                        machine.getSpec().kind() == ProcessKind.NODE
                                ? machine.listConditionCodes()
                                : cluster.getPrimary(0).listConditionCodes())
                .contains("foreign_history");
    }

    @ParameterizedTest
    @CsvSource({"node-0-0, false", "node-0-1, false", "node-0-0, true", "node-0-1, true"})
    void restoresBesideANodeThatKeptItsDisk(String name, boolean isSecondRestore) {
        start(2);
        Machine machine = getMachine(name);
        machine.installForeignDisk(restoreAndKeepDisk(machine, isSecondRestore));
        long lostEpoch = getModel().getEpoch();

        awaitPromotionAfter(() -> cluster.getMachines().stream()
                .filter(other -> !other.isRunning())
                .forEach(Machine::start));
        awaitRestoreEpochs();
        confirmAndSignOff();

        awaitState(writePayout(), PayoutState.PAID);
        if (isSecondRestore) {
            assertThat(cluster.getPrimary(0).getNode().getState().getLedgers().find(lostEpoch))
                    .isNull();
        }
        assertThat(machine.listConditionCodes()).contains("foreign_history");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsThatAWitnessThatKeptItsDiskBlocksTheRestore(boolean isSecondRestore) {
        start(2);
        Machine witness = getWitness(Site.CENTRAL);
        witness.installForeignDisk(restoreAndKeepDisk(witness, isSecondRestore));

        cluster.getMachines().stream().filter(machine -> !machine.isRunning()).forEach(Machine::start);
        assertNoPromotion();
        assertThat(firstPrimary.listConditionCodes()).contains("candidacy_blocked");

        witness.reformat();
        awaitPromotionAfter(witness::start);
        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    @SeededTest
    void ignoresANodeThatWasRestoredIntoARunningCluster(long seed) {
        start(seed);
        ShardBackup backup = createBackup(0);
        String key = writePayout();

        backup.restoreNode(eastReplica);
        eastReplica.start();
        assertNoPromotion();
        awaitPromotionAfter(firstPrimary::crash);

        assertThat(getNewestLedger().isForced()).isFalse();
        awaitState(key, PayoutState.PAID);
        eastReplica.destroy();
    }
}
