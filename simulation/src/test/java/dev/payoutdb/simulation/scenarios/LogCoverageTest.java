package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A receipt counts although it appears before visible ones, or only another shard reads it. The bank fails a test at a key's
 * second arrival.
 */
class LogCoverageTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final long LAG_MS = 25_000;

    private static ClusterConfig createConfig() {
        return new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS).setBankPageSize(2);
    }

    /** Returns the keys of several pages of payouts that the bank has not got. */
    private List<String> writeUnsentPayouts() {
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(8);
        cluster.runFor(3_000);
        return keys;
    }

    private void payAndHideFirstReceipt(List<String> keys) {
        setBankConnected(true);
        cluster.runUntil(
                "the bank has a receipt",
                2 * TIMEOUT_MS,
                () -> !bank.getReceipts().isEmpty());
        bank.hideReceipts(bank.getReceipts().getFirst().getIdempotencyKey(), LAG_MS);
        awaitReceipts(keys);
    }

    private void finishRestore(List<String> keys) {
        cluster.runFor(3_000);
        confirmAndSignOff(0);
        operator.setOutboxPaused(0, false);
        keys.forEach(key -> awaitState(key, PayoutState.PAID));
    }

    @SeededTest
    void findsAnOvertakenReceiptInARestore(long seed) {
        start(seed, createConfig());
        List<String> keys = writeUnsentPayouts();
        ShardBackup backup = ShardBackup.create(westReplica);
        payAndHideFirstReceipt(keys);

        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);

        finishRestore(keys);
    }

    @SeededTest
    void findsAnOvertakenReceiptAfterAStartFromRolledBackDisks(long seed) {
        start(seed, createConfig());
        List<String> keys = writeUnsentPayouts();
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        payAndHideFirstReceipt(keys);

        image.restoreDisks();
        cluster.healAll();

        runUntil("a restore epoch starts", () -> getNewestLedger().getStart().getCause() == PromotionCause.RESTORE);
        finishRestore(keys);
    }

    @SeededTest
    void findsAnOvertakenReceiptInTheFirstRead(long seed) {
        createCluster(seed, createConfig());
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        bank.hideReceipts(request.getIdempotencyKey(), LAG_MS);
        for (int index = 0; index < 8; index++) {
            bank.addForeignReceipt(createRequest());
        }
        awaitPromotionAfter(cluster::healAll);

        String key = write(createSession(), request);
        cluster.runFor(LAG_MS);

        awaitState(key, PayoutState.PAID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsAnOvertakenReturn(boolean failsOver) {
        start(SEED, createConfig());
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        cluster.runFor(3 * LAG_MS);
        bank.returnPayout(key, "R01");
        bank.hideReceipts(key, LAG_MS);
        awaitReceipts(writePayouts(8));
        cluster.runFor(LAG_MS);
        if (failsOver) {
            awaitPromotionAfter(firstPrimary::crash);
        }

        cluster.runFor(2 * LAG_MS);

        awaitPayout(key, StoredPayout::hasBankReturn);
    }

    @SeededTest
    void startsNoRestoreForAKeylessEntryThatIsReadAgain(long seed) {
        start(seed, createConfig());
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        bank.invalidateReceiptAndKey(request.getIdempotencyKey());
        cluster.runFor(2 * OBSERVATION_MS);

        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(LAG_MS);

        awaitSignOff();
        assertThat(getNewestLedger().getStart().getCause()).isNotEqualTo(PromotionCause.RESTORE);
    }

    private void addKeylessEntries(int entryCount, boolean hasReceiptId) {
        for (int index = 0; index < entryCount; index++) {
            PayoutRequest request = createRequest();
            bank.addForeignReceipt(request);
            if (hasReceiptId) {
                bank.invalidateReceiptAndKey(request.getIdempotencyKey());
            } else {
                bank.invalidateReceiptKeyAndId(request.getIdempotencyKey());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "5, false", "70, true"})
    void startsNoRestoreForKeylessEntriesThatNoFingerprintIdentifies(int entryCount, boolean hasReceiptId) {
        start(SEED, createConfig());
        addKeylessEntries(entryCount, hasReceiptId);
        cluster.runFor(2 * OBSERVATION_MS);

        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(2 * LAG_MS);

        assertThat(getNewestLedger().getStart().getCause()).isNotEqualTo(PromotionCause.RESTORE);
        awaitState(writePayout(), PayoutState.PAID);
    }

    @Test
    void startsNoRestoreForARecentKeylessEntryThatWasNotCounted() {
        start(SEED, createConfig());
        Predicate<Packet> hasCount =
                packet -> packet.envelope().getReceiptPage().getKeylessCount() > 0;
        addKeylessEntries(1, false);
        for (long elapsedMs = 0; elapsedMs < 2 * OBSERVATION_MS; elapsedMs += 50) {
            PacketFilter pages = network.holdPackets(hasCount);
            cluster.runFor(50);
            for (Packet packet : pages.removeAndTakePackets()) {
                Envelope.Builder envelope = packet.envelope().toBuilder();
                envelope.getReceiptPageBuilder()
                        .clearKeylessCount()
                        .getLogCursorBuilder()
                        .clearProviderKeylessCount();
                network.route(new Packet(packet.source(), packet.destination(), envelope.build()));
            }
        }

        cluster.getMachines().forEach(Machine::cutPower);
        cluster.healAll();
        cluster.runFor(2 * LAG_MS);

        PromotionCause cause = getNewestLedger().getStart().getCause();
        if (cause == PromotionCause.RESTORE) {
            settleAndSignOff();
        }
        assertThat(cause).isNotEqualTo(PromotionCause.RESTORE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5 * LAG_MS})
    void reportsEachEntryWithoutAKeyOrAnIdOnce(long delayMs) {
        start(SEED, createConfig());
        addKeylessEntries(1, false);
        cluster.runFor(2 * OBSERVATION_MS + delayMs);
        assertThat(countUnacceptedFindings()).isOne();
        operator.acceptReceipts(0, 1);

        addKeylessEntries(20, false);
        cluster.runFor(2 * OBSERVATION_MS + delayMs);
        assertThat(countUnacceptedFindings()).isEqualTo(20);
        operator.acceptReceipts(0, 21);
        cluster.runFor(1_000);

        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3 * LAG_MS);
        assertThat(countUnacceptedFindings()).isZero();
    }

    @Test
    void reportsANewEntryWithoutAKeyOrAnIdAfterAnOldOneHasExpired() {
        start(SEED, createConfig());
        addKeylessEntries(3, false);
        cluster.runFor(2 * OBSERVATION_MS + 5 * LAG_MS);
        operator.acceptReceipts(0, 3);
        bank.hideReceipts(bank.getReceipts().getFirst().getIdempotencyKey(), 1_000 * LAG_MS);
        bank.expireCursors();
        cluster.runFor(5 * LAG_MS);
        long initialFindingCount = countUnacceptedFindings();

        addKeylessEntries(1, false);
        cluster.runFor(5 * LAG_MS);

        assertThat(countUnacceptedFindings()).isEqualTo(initialFindingCount + 1);
    }

    private long countUnacceptedFindings() {
        return cluster.getPrimary(0)
                .getNode()
                .getState()
                .getUnexplainedReceipts()
                .countUnaccepted();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5 * LAG_MS})
    void startsARestoreForAFurtherEntryWithoutAKeyOrAnId(long delayMs) {
        start(SEED, createConfig());
        addKeylessEntries(5, false);
        cluster.runFor(2 * OBSERVATION_MS + delayMs);

        cluster.getMachines().forEach(Machine::cutPower);
        addKeylessEntries(1, false);
        cluster.healAll();
        cluster.runFor(2 * LAG_MS);

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.RESTORE);
        settleAndSignOff();
    }

    private void settleAndSignOff() {
        operator.confirmFence(0, getModel().getEpoch());
        cluster.runFor(3 * LAG_MS);
        operator.settleContradictions(0, getModel().getEpoch(), bank.getKeysMissingFromInvalidReceipts(), List.of());
        cluster.runFor(1_000);
        confirmAndSignOff(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheShardOfTheKeyAfterAChangeOfBank(boolean failsOver) {
        start(SEED, new ClusterConfig().setShardCount(3));
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(
                        TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second"))));
        cluster.runFor(TIMEOUT_MS);
        PacketFilter reads = dropReceiptReads(1);
        cluster.runFor(1_000);
        PayoutRequest request = clients.createRequest(0, 1);
        bank.addForeignReceipt(request.toBuilder()
                .setAccountId(clients.createRequest(2, 0).getAccountId())
                .build());
        cluster.getMachines().forEach(machine -> machine.setTopology(null));
        cluster.runFor(OBSERVATION_MS);
        String key = write(createSession(), request);
        String otherKey = writePayout();
        if (failsOver) {
            awaitPromotionAfter(firstPrimary::crash);
        }
        cluster.runFor(TIMEOUT_MS);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("receipt_log_unread");

        reads.remove();

        assertThat(awaitState(key, PayoutState.UNCERTAIN).getConflictingReceiptsList())
                .hasSize(1);
        awaitReceipts(List.of(otherKey));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resendsOnlyIfNoShardHasAnUnexplainedReceipt(boolean hasAlteredReceipt) {
        start(SEED, new ClusterConfig().setShardCount(2).set(Setting.PROVIDER_REQUEST_BOUND_MS, 5_000));
        PacketFilter reads = dropReceiptReads(1);
        bank.setFaults(BankFaults.createLostRequests());
        String key = writePayout();
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        if (hasAlteredReceipt) {
            bank.addForeignReceipt(clients.createRequest(1, 1));
        }
        cluster.runFor(2 * TIMEOUT_MS);
        assertThat(bank.findReceipt(key)).isNull();

        reads.remove();
        cluster.runFor(2 * TIMEOUT_MS);
        operator.acceptReceipts(1, Long.MAX_VALUE);
        cluster.runFor(TIMEOUT_MS);

        assertThat(readPayout(key).getState()).isEqualTo(hasAlteredReceipt ? PayoutState.UNCERTAIN : PayoutState.PAID);
    }

    private PacketFilter dropReceiptReads(int shard) {
        return network.dropPackets(packet ->
                packet.envelope().hasReceiptRead() && packet.envelope().getShard() == shard);
    }
}
