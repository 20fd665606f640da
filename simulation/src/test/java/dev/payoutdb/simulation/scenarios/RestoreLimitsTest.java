package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.WitnessMetadata;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.external.SimulatedEnsemble;
import dev.payoutdb.simulation.faults.Rehearsal;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of restores and forced failovers. The bank itself fails a test at a key's second arrival. */
class RestoreLimitsTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final BankFaults HOUR_LAG = new BankFaults(0, 0, 0, 0, 0, 1, 3_600_000);

    private PayoutRequest request;

    /** Takes a backup, runs {@code change}, pays {@link #request}, and finishes a restore of that backup. */
    private void payAndRestore(Runnable change) {
        start(SEED);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        change.run();
        request = createRequest();
        awaitReceipts(List.of(write(createSession(), request)));
        cluster.getMachines().forEach(machine -> machine.setTopology(null));
        restoreBackup(backup);
    }

    private void restoreBackup(ShardBackup backup) {
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);
        confirmAndSignOff(0);
    }

    private void assertRerunPaysNothing() {
        sendWrite(createSession(), request);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @Test
    void listsNoPaymentOfASystemThatTheTopologyDeclaredAfterTheBackup() {
        start(SEED);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        request = createRequest();
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(
                        TopologyEdits.declareOtherSystem(cluster.getTopology(), request.getIdempotencyKey())));
        bank.addForeignReceipt(request);
        String ownKey = writePayout();
        awaitReceipts(List.of(ownKey));

        restoreBackup(backup);

        assertThat(getNewestLedger().getKeys()).containsExactly(ownKey);
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("unexplained_receipts");
    }

    /** The backup, the topology and the bank's log are the same in both histories. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsAndDoesNotReissueAPaymentWhoseSenderIsUnknown(boolean wasDeclaredByCommand) {
        start(SEED);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        // The monitor permits only payouts that a client has submitted.
        writeUnsentRequest();
        if (wasDeclaredByCommand) {
            operator.declareOtherSystems(0, List.of(request.getIdempotencyKey()));
            cluster.runFor(1_000);
        }
        ShardBackup.restoreCluster(cluster, List.of(backup));
        bank.addLogEntry(BankProvider.createReceipt(request, "first", true));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);
        assertThat(cluster.getPrimary(0).listConditions().toString()).contains("cannot tell those payouts from");
        confirmAndSignOff(0);

        assertThat(getNewestLedger().getKeys()).containsExactly(request.getIdempotencyKey());
        assertThat(tryWriteOnce(createSession(), Reissues.createRequest(readPayout(request.getIdempotencyKey())))
                        .toString())
                .contains("may be another system's payment");
    }

    @Test
    @ExpectedToFail(value = "A lag above the bound is not detected", withExceptions = AssertionError.class)
    void paysOnceAfterARestoreIfTheLogLagsBeyondItsBound() {
        runSetUp(() -> payAndRestore(() -> bank.setFaults(HOUR_LAG)));

        assertRerunPaysNothing();
    }

    @Test
    @ExpectedToFail(value = "Nothing that survives names that bank", withExceptions = AssertionError.class)
    void paysOnceAfterARestoreIfOnlyTheLostHistoryKnewABank() {
        runSetUp(() -> payAndRestore(() -> {
            cluster.getMachines()
                    .forEach(machine -> machine.setTopology(
                            TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second"))));
            cluster.runFor(2 * OBSERVATION_MS);
        }));

        assertRerunPaysNothing();
    }

    /** A second wage reuses the key. If the bank had replaced "Wages" instead, the same evidence would survive. */
    @Test
    void saysThatItCannotCompareARebuiltPayoutWithAnotherReference() {
        startWithOneRegion(SEED, 1);
        setBankConnected(false);
        stallReplication();
        cluster.runFor(1_000);
        request = createRequest().toBuilder().setReference("PPD 0042").build();
        write(createSession(), request);
        loseEast();
        setBankConnected(true);
        bank.addLogEntry(BankProvider.createReceipt(request, "first", false));
        forceFailover();
        confirmAndSignOff();

        Result<?> result = tryWrite(
                createSession(), request.toBuilder().setReference("Wages").build());

        assertError(result, ErrorCode.IDEMPOTENCY_CONFLICT);
        assertThat(result.toString()).contains("cannot tell whether the bank replaced the reference");
        assertThat(tryWrite(
                                createSession(),
                                request.toBuilder()
                                        .setAmountMinor(request.getAmountMinor() + 1)
                                        .build())
                        .toString())
                .contains("another amount_minor");
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    private void writeUnsentRequest() {
        setBankConnected(false);
        cluster.runFor(1_000);
        request = createRequest();
        write(createSession(), request);
    }

    private void assertRequestIsReadable() {
        assertThat(tryRead(createSession(), request.getIdempotencyKey(), ZERO_BUDGET))
                .isInstanceOf(Result.Success.class);
    }

    @Test
    @ExpectedToFail(value = "Every copy was in the lost region", withExceptions = AssertionError.class)
    void keepsAnUnsentPayoutAcrossAForcedFailover() {
        runSetUp(() -> {
            startWithOneRegion(SEED, 1);
            stallReplication();
            writeUnsentRequest();
            loseEast();
            setBankConnected(true);
            forceFailover();
            confirmAndSignOff();
        });

        assertRequestIsReadable();
    }

    @Test
    @ExpectedToFail(value = "Neither the backup nor the bank has it", withExceptions = AssertionError.class)
    void keepsAnUnsentPayoutAcrossARestore() {
        runSetUp(() -> {
            start(SEED);
            cluster.runFor(3_000);
            ShardBackup backup = ShardBackup.create(westReplica);
            writeUnsentRequest();
            restoreBackup(backup);
        });

        assertRequestIsReadable();
    }

    @Test
    void keepsTheOldPrimaryOutAfterAForcedFailoverBackToTheInitialGroup() {
        runSetUp(() -> {
            startWithOneRegion(SEED, 1);
            cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
            forceFailover();
            confirmAndSignOff();
            cluster.healAll();
            cluster.runFor(OBSERVATION_MS);

            cluster.getMachines(Site.WEST).forEach(Machine::cutPower);
            awaitPromotionAfter(() -> operator.forceFailover(eastReplica, ClusterConfig.MAIN_WITNESS_GROUP));
            confirmAndSignOff();
            writeUnsentRequest();

            // Only the coordinator in west has a record now, which is from between the two forced failovers.
            cluster.getMachines(Site.EAST).forEach(Machine::crash);
            Machine replacement = getMachine("coordinator-central");
            replacement.destroy();
            cluster.getEnsemble()
                    .setState(
                            replacement.getName(),
                            new SimulatedEnsemble.State(0, CoordinatorReply.getDefaultInstance()));
            replacement.start();
        });
        // A delivered seal would start a second epoch 3, and the monitor would end the run before the assertion.
        PacketFilter seals = network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL)
                && packet.envelope().getSeal().getWitnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP));

        runSetUp(() -> {
            cluster.getMachines(Site.WEST).forEach(Machine::start);
            cluster.tryRunUntil(() -> seals.getMatchCount() > 0, TIMEOUT_MS);
        });

        assertThat(seals.getMatchCount())
                .as("seals of the abandoned spare group")
                .isZero();
    }

    /** Returns {@code backup} without its history ID and epoch IDs, like a state of release 0.3.0. Its last row is the header. */
    private static ShardBackup removeHistoryId(ShardBackup backup) throws IOException {
        SnapshotPage.Builder page =
                SnapshotPage.parseDelimitedFrom(backup.pages().newInput()).toBuilder();
        int headerIndex = page.getValuesCount() - 1;
        StateHeader.Builder header =
                StateHeader.parseFrom(page.getValues(headerIndex)).toBuilder().setHistory(Histories.UNIDENTIFIED);
        header.getAppliedBuilder().clearEpochId();
        for (int index = 0; index < headerIndex; index++) {
            if (page.getKeys(index).byteAt(0) == StateLayout.LEDGER_PREFIX) {
                page.setValues(
                        index,
                        StoredLedger.parseFrom(page.getValues(index)).toBuilder()
                                .clearEpochId()
                                .build()
                                .toByteString());
            }
        }
        ByteString.Output output = ByteString.newOutput();
        page.setValues(headerIndex, header.build().toByteString()).build().writeDelimitedTo(output);
        return new ShardBackup(output.toByteString());
    }

    /** Gives the stopped {@code witness} the metadata of release 0.3.0, which has no history. */
    private void removeHistoryId(Machine witness) {
        SimulatedEventLoop loop = new SimulatedEventLoop(cluster.getWorld(), witness.getName(), 1, failure -> {
            throw new IllegalStateException(failure);
        });
        long segmentBytes = cluster.getTopology().getSetting(Setting.LOG_SEGMENT_BYTES);
        try (LogStore store = JournalLogStore.openSparse(witness.getDisk(), loop, segmentBytes)) {
            ShardLog log = store.getLog(0);
            log.setMetadata(Protos.parse(WitnessMetadata.parser(), log.getMetadata()).toBuilder()
                    .clearHistory()
                    .build()
                    .toByteString());
        }
        loop.terminate();
    }

    @Test
    void reportsAWitnessWithAnotherClustersDirectoryOfFormatVersion1() throws IOException {
        start(SEED);
        cluster.runFor(3_000);
        restoreBackup(removeHistoryId(ShardBackup.create(westReplica)));
        Machine witness = getWitness(Site.WEST);
        witness.installForeignDisk(new Rehearsal(SEED, cluster).copyDisk(witness.getName()));
        removeHistoryId(witness);
        List<Packet> replies = recordPackets(matchFrom(witness, MessageCase.WITNESS_APPEND_REPLY));

        witness.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(replies).isEmpty();
        assertThat(cluster.getPrimary(0).listConditions())
                .filteredOn(condition -> condition.getCode().equals("foreign_history"))
                .singleElement()
                .matches(condition -> condition.getSubject().equals(witness.getName()));
    }

    @Test
    void reportsAnotherClustersNodeDirectoryThatIsPresentAtTheUpgrade() throws IOException {
        List<ShardBackup> backups = new ArrayList<>();
        runSetUp(() -> {
            for (String key : List.of("foreign", "own")) {
                createCluster(SEED + backups.size(), new ClusterConfig());
                // The hashes of the two first epochs differ only by their time.
                cluster.runFor(1_000L * backups.size());
                awaitPromotionAfter(cluster::healAll);
                request = createRequest().toBuilder().setIdempotencyKey(key).build();
                awaitReceipts(List.of(write(createSession(), request)));
                cluster.runFor(3_000);
                backups.add(ShardBackup.create(westReplica));
            }
        });
        ShardBackup foreignState = removeHistoryId(backups.getFirst());
        ShardBackup ownState = removeHistoryId(backups.getLast());
        runSetUp(() -> {
            ShardBackup.restoreCluster(cluster, List.of(ownState));
            foreignState.restoreNode(standby);
            cluster.healAll();
            cluster.runFor(TIMEOUT_MS);
        });

        assertThat(cluster.getNodes(0))
                .flatExtracting(Machine::listConditions)
                .filteredOn(condition -> condition.getCode().equals("foreign_history"))
                .isNotEmpty()
                .allMatch(condition -> condition.getSubject().equals(standby.getName()));
        assertThat(standby.getNode().getState().findPayout("foreign")).isNotNull();
        assertThat(cluster.getPrimary(0).getNode().getState().findPayout("own")).isNotNull();
    }

    @Test
    void resendsNoRefusedPayoutAfterARestoreUntilAnOperatorConfirms() {
        restoreBackupFromBeforeAFalseRefusal();
        bank.setFaults(BankFaults.createRefusals(0, 1, 0));
        String key = writePayout();
        runUntil("the bank refuses a request", () -> countPath("bank.rejected") > 0);
        bank.clearFaults();

        cluster.runFor(TIMEOUT_MS);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        cluster.runFor(TIMEOUT_MS);

        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("refusals_unconfirmed");
        operator.confirmConfiguration(0, "refusals", "trusted");
        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("refusals_unconfirmed");
    }

    private void restoreBackupFromBeforeAFalseRefusal() {
        // The bank's log is not read again, so that only a lookup reveals a false refusal.
        start(
                SEED,
                new ClusterConfig()
                        .set(Setting.RECEIPT_LOG_INTERVAL_MS, 120_000)
                        .set(Setting.RECEIPT_LAG_BOUND_MS, 10_000));
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        bank.setFaults(BankFaults.createRefusals(0, 0, 1));
        writePayout();
        awaitFalseRefusal();
        bank.setFaults(BankFaults.NONE);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        restoreBackup(backup);
        cluster.runFor(OBSERVATION_MS);
    }

    @Test
    void paysAFalseRefusalOnceAfterARestoreHasLostAnEarlierOne() {
        restoreBackupFromBeforeAFalseRefusal();

        bank.refuseAndHoldNextRequest(new SubmitResult.Throttled(0), 9_000);
        String key = writePayout();
        runUntil("the bank refuses a request", () -> countPath("bank.held-refusal") > 0);
        cluster.runFor(1_000);
        awaitState(writePayout(), PayoutState.PAID);

        awaitFalseRefusal();
        awaitState(key, PayoutState.PAID);
        assertThat(bank.getReceipts()).hasSize(3);
    }

    private void awaitFalseRefusal() {
        runUntil(
                "the false refusal is detected",
                () -> cluster.getPrimary(0).listConditionCodes().contains("bank_processed_refused_request"));
    }

    /** A run is deterministic, so each call ends with the same disks and memory, as a resumed snapshot does. */
    private void runUntilMemorySnapshot() {
        start(SEED);
        request = createRequest();
        write(createSession(), request);
        assertThat(bank.getReceipts()).isEmpty();
    }

    @Test
    void paysOnceAfterASnapshotWithMemoryIsResumed() {
        List<PayoutRequest> repeatedPayouts = new ArrayList<>();
        runSetUp(() -> {
            runUntilMemorySnapshot();
            PayoutRequest paidRequest = request;
            awaitReceipts(List.of(paidRequest.getIdempotencyKey()));
            Receipt receipt = bank.getReceipts().getFirst();

            runUntilMemorySnapshot();
            assertThat(request).isEqualTo(paidRequest);
            bank.addLogEntry(receipt);
            cluster.getMachines().forEach(machine -> machine.getLoop().stepWallClock(3_600_000));
            bank.addSendObserver((_, payout) -> repeatedPayouts.add(payout));
            cluster.tryRunUntil(() -> !repeatedPayouts.isEmpty(), OBSERVATION_MS);
        });

        assertThat(repeatedPayouts).as("payouts sent again").isEmpty();
    }

    /** These runs have broken a promise, so the final audit would fail too. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
