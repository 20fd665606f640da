package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;

/** Clusters that start from a backup or from old disks. The bank itself fails a test at a key's second arrival. */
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

    private History getHistoryId() {
        return cluster.getPrimary(0).getNode().getState().getHeader().getHistory();
    }

    @SeededTest
    void detectsOldDisksByTheReceiptOfALostPayout(long seed) {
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
    void detectsOldDisksByTheReceiptOfAPayoutThatLooksUnsent(long seed) {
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
    void acceptsTheTokenOfAPayoutThatChangedBeforeOldDisksWereDetected(long seed) {
        start(seed);
        ClusterImage image = copyAllDisks();
        payNewPayout(createSession());
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        PayoutRequest request = createRequest();
        write(createSession(), request);
        cluster.runFor(1_000);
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
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        assertThat(getModel().getEpoch()).isEqualTo(reusedEpoch);
        writePayouts(30);
        cluster.runFor(1_000);
        reads.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();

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
        // These writes use the epoch and the position of the lost session's token again.
        writePayouts(10);
        write(createSession(), lost);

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
    void detectsOldDisksByTheEpochThatAGatewayRemembers(long seed) {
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
    void detectsOldDisksByAFollowerThatKeptItsOwn(long seed) {
        restoreAllButOneReplica(seed);

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    @SeededTest
    void detectsOldDisksByAFollowerThatReportsAfterTheReceiptScan(long seed) {
        restoreAllButOneReplica(seed);
        PacketFilter reports = network.dropPackets(matchFrom(eastReplica, MessageCase.FOLLOWER_REPORT));
        List<Packet> scanPages =
                recordPackets(packet -> packet.envelope().getReceiptPage().hasLogCursor());
        runUntil("the receipt log is read", () -> !scanPages.isEmpty());
        cluster.runFor(500);
        reports.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
    }

    private void restoreAllButOneReplica(long seed) {
        start(seed);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(eastReplica)));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        writeUnsentPayout(createRequest());
        cluster.runFor(1_000);
        image.restoreDisks();
        cluster.healAll();
    }

    @SeededTest
    void detectsOldDisksByAFollowerWhosePositionTheNewHistoryHasPassed(long seed) {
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
        writePayouts(10);
        assertThat(getModel().getEpoch()).isEqualTo(lostEpoch);
        assertThat(cluster.getMonitor().getHistory(0).getCommittedPosition()).isGreaterThan(lostPosition);
        isolation.remove();
        cluster.runFor(2_000);
        reads.remove();

        awaitRestoreEpochs();
        confirmAndSignOff();
        runUntil(
                "the follower replaces its state",
                () -> eastReplica.getNode().getState().isReadable()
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
    void detectsOldDisksAtAProviderThatOnlyTheLostHistoryUsed(long seed) {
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
    void stopsAReplacementThatWasAcceptedBeforeTheLostOneWasFound(long seed) {
        start(seed);
        PayoutRequest original = writeCancelledPayout(createRequest());
        ClusterImage image = copyAllDisks();
        awaitReceipts(List.of(write(createSession(), createReplacement(original))));
        image.restoreDisks();
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        String secondKey = write(createSession(), createReplacement(original));

        reads.remove();
        awaitRestoreEpochs();
        confirmAndSignOff();

        assertThat(awaitState(secondKey, PayoutState.UNCERTAIN).getConflictingReceiptsList())
                .hasSize(1);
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
