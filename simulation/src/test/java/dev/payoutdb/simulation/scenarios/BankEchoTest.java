package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of the bank's log that differ from what was sent, or from what the API defines. */
class BankEchoTest extends ForcedScenario {
    private static final long SEED = 2;

    @Test
    void rebuildsOnlyValidPayoutsFromTheBanksEcho() {
        startWithOneRegion(SEED, 1);
        PayoutRequest lost = writeLostPayout();
        List<PayoutRequest> invalid = List.of(
                createRequest().toBuilder().setCurrency("840").build(),
                createRequest().toBuilder().setCurrency("XXX").build(),
                createRequest().toBuilder().setAmountMinor(Long.MAX_VALUE).build(),
                createRequest().toBuilder()
                        .setIdempotencyKey("cycle")
                        .setReplaces("cycle")
                        .build());
        invalid.forEach(echo -> bank.addLogEntry(BankProvider.createReceipt(echo, echo.getIdempotencyKey(), false)));
        bank.addLogEntry(BankProvider.createReceipt(
                lost.toBuilder()
                        .setCurrency(lost.getCurrency().toLowerCase(Locale.ROOT))
                        .build(),
                "lower",
                true));

        rebuildFromTheLog();

        StoredPayout rebuilt = awaitState(lost.getIdempotencyKey(), PayoutState.DECLINED);
        assertThat(rebuilt.getEvidence().getCurrency()).isEqualTo(lost.getCurrency());
        assertThat(Reissues.createRequest(rebuilt).getCurrency()).isEqualTo(lost.getCurrency());
        assertThat(getModel().getPayouts()).hasSize(1);
        assertThat(getNewestLedger().getContradictions())
                .extracting(Contradiction::getIdempotencyKey)
                .containsAll(
                        invalid.stream().map(PayoutRequest::getIdempotencyKey).toList());
    }

    @Test
    void reissuesARebuiltPayoutOnlyAfterAClientHasSubmittedItAgain() {
        startWithOneRegion(SEED, 1);
        PayoutRequest lost = writeLostPayout(createRequest());
        bank.addForeignReceipt(lost);
        bank.changeEntries(lost.getIdempotencyKey(), _ -> BankProvider.createReceipt(lost, "declined", true));
        rebuildFromTheLog();
        confirmAndSignOff();
        PayoutRequest reissue = Reissues.createRequest(awaitState(lost.getIdempotencyKey(), PayoutState.DECLINED));
        assertError(tryWrite(createSession(), reissue), ErrorCode.INVALID_REQUEST);

        write(createSession(), lost);

        awaitReceipts(List.of(write(createSession(), reissue)));
    }

    @Test
    void replaysARebuiltPayoutWhoseReferenceTheBankHasCut() {
        startWithOneRegion(SEED, 1);
        PayoutRequest lost = writeLostPayout(
                createRequest().toBuilder().setReference("Wages").build());
        bank.addLogEntry(BankProvider.createReceipt(lost, "first", false));
        rebuildFromTheLog();
        confirmAndSignOff();

        write(
                createSession(),
                lost.toBuilder().setReference("Wages for January").build());

        assertError(
                tryWrite(createSession(), lost.toBuilder().setReference("Bonus").build()),
                ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @Test
    void attachesTheSecondReceiptOfARebuiltPayout() {
        startWithOneRegion(SEED, 1);
        PayoutRequest lost = writeLostPayout();
        bank.addLogEntry(BankProvider.createReceipt(lost, "first", true));
        bank.addLogEntry(BankProvider.createReceipt(lost, "second", false));

        rebuildFromTheLog();

        assertThat(readPayout(lost.getIdempotencyKey()).getConflictOpen()).isTrue();
    }

    @Test
    void keepsARebuiltPayoutPaidAfterAPartialReturn() {
        startWithOneRegion(SEED, 1);
        PayoutRequest lost = writeLostPayout();
        bank.addLogEntry(BankProvider.createReceipt(lost, "receipt", false));
        bank.addLogEntry(
                BankProvider.createReturn(lost.toBuilder().setAmountMinor(1).build(), "return", "receipt", "R06"));

        rebuildFromTheLog();

        StoredPayout rebuilt = readPayout(lost.getIdempotencyKey());
        assertThat(rebuilt.getState()).isEqualTo(PayoutState.PAID);
        assertThat(rebuilt.getConflictOpen()).isTrue();
    }

    @Test
    void opensAConflictForAnUnreadableResultUnderThePaymentsReceiptId() {
        start(SEED);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);

        bank.addLogEntry(createUnreadableResult(
                key, requireNonNull(bank.findReceipt(key)).getReceiptId()));

        assertThat(awaitPayout(key, StoredPayout::getConflictOpen).getState()).isEqualTo(PayoutState.PAID);
    }

    @Test
    void opensAConflictForASecondResultOnThePageOfTheReceipt() {
        start(SEED);
        bank.setFaults(BankFaults.createLostRequests());
        List<PayoutRequest> requests = List.of(createRequest(), createRequest());
        requests.forEach(request -> awaitState(write(createSession(), request), PayoutState.UNCERTAIN));

        bank.addLogEntry(BankProvider.createReceipt(requests.getFirst(), "first", false));
        bank.addLogEntry(BankProvider.createReceipt(requests.getFirst(), "first", true));
        bank.addLogEntry(BankProvider.createReceipt(requests.getLast(), "last", false));
        bank.addLogEntry(createUnreadableResult(requests.getLast().getIdempotencyKey(), "last"));

        requests.forEach(request -> awaitPayout(request.getIdempotencyKey(), StoredPayout::getConflictOpen));
    }

    /** The simulated provider "bank" has every entry without a key. Two banks may use the same receipt ID. */
    @Test
    void appliesNoKeylessReturnToAPaymentOfAnotherBank() {
        start(SEED);
        PayoutRequest request = createRequest();
        String key = request.getIdempotencyKey();
        cluster.getProviderByKey().put(key, "second");
        bank.addForeignReceipt(request);
        Topology second = TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second"));
        cluster.getMachines().forEach(machine -> machine.setTopology(second));
        cluster.runFor(2 * OBSERVATION_MS);
        cluster.getMachines().forEach(machine -> machine.setTopology(cluster.getTopology()));
        cluster.runFor(2 * OBSERVATION_MS);
        awaitState(write(createSession(), request), PayoutState.PAID);

        bank.addLogEntry(createReturnWithoutEcho(key).build());
        cluster.runFor(TIMEOUT_MS);

        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
        assertThat(readPayout(key).getConflictOpen()).isFalse();
    }

    @Test
    void takesAReturnWithoutAnEchoForNoContradictionOnAShardWithoutItsPayout() {
        startWithOneRegion(SEED, 2);
        String key = write(createSession(), clients.createRequest(1, 1));
        awaitState(key, PayoutState.PAID);
        cluster.runFor(1_000);
        loseEast();
        bank.addLogEntry(createReturnWithoutEcho(key).setIdempotencyKey(key).build());

        forceFailover();
        cluster.runFor(OBSERVATION_MS);

        assertThat(getNewestLedger().getContradictions()).isEmpty();
        confirmAndSignOff();
        awaitPayout(key, StoredPayout::hasBankReturn);
    }

    /** The same comparison follows the upgrade. No periodic read finds the return here. */
    @Test
    void appliesAKeylessReturnThatOnlyTheComparisonOfTheWholeLogReads() {
        start(SEED);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getScan().getPeriodic());
        bank.addLogEntry(createReturnWithoutEcho(key).build());

        awaitPromotionAfter(firstPrimary::destroy);

        awaitPayout(key, StoredPayout::hasBankReturn);
    }

    @Test
    void appliesAReturnWithoutAnEchoToThePayoutOfItsReceipt() {
        start(SEED, new ClusterConfig().setShardCount(2).setBankPageSize(2));
        List<String> keys = IntStream.range(0, 5)
                .mapToObj(index -> write(createSession(), clients.createRequest(index % 2, 0)))
                .toList();
        keys.forEach(key -> awaitState(key, PayoutState.PAID));

        bank.addLogEntry(createReturnWithoutEcho(keys.get(0)).build());
        bank.addLogEntry(createReturnWithoutEcho(keys.get(1)).build());
        bank.addLogEntry(createReturnWithoutEcho(keys.get(2))
                .setIdempotencyKey(keys.get(2))
                .build());
        bank.addLogEntry(
                createReturnWithoutEcho(keys.get(3)).setLacksAmount(false).build());

        for (String key : keys.subList(0, 3)) {
            assertThat(Reissues.findRefusal(awaitPayout(key, StoredPayout::hasBankReturn)))
                    .isEmpty();
        }
        assertThat(awaitPayout(keys.get(3), StoredPayout::getConflictOpen).getState())
                .isEqualTo(PayoutState.PAID);
        assertThat(readPayout(keys.get(4)).getState()).isEqualTo(PayoutState.PAID);
    }

    @Test
    void keepsTheAlarmOnlyForAKeylessReturnWithoutAPayout() {
        start(SEED, new ClusterConfig().setShardCount(2));
        List<String> keys = IntStream.range(0, 2)
                .mapToObj(shard -> write(createSession(), clients.createRequest(shard, 0)))
                .toList();
        keys.forEach(key -> awaitState(key, PayoutState.PAID));
        int alarmShard = cluster.getTopology().getShardMap().getClaimShard("");
        UnexplainedReceipts findings =
                cluster.getPrimary(alarmShard).getNode().getState().getUnexplainedReceipts();

        keys.forEach(key -> bank.addLogEntry(createReturnWithoutEcho(key).build()));
        cluster.runFor(TIMEOUT_MS);
        assertThat(keys.stream().map(this::readPayout)).allMatch(StoredPayout::hasBankReturn);
        assertThat(findings.countUnaccepted()).isZero();

        bank.addLogEntry(createReturnWithoutEcho(keys.getFirst())
                .setReceiptId("other")
                .setReturnedReceiptId("unknown")
                .build());
        cluster.runFor(TIMEOUT_MS);
        long lastSequence = findings.getState().getLastSequence();
        for (long sequence = 0; sequence <= lastSequence; sequence++) {
            operator.requestAction(
                    alarmShard,
                    OperatorAction.newBuilder()
                            .setAcceptReceiptsThroughSequence(sequence)
                            .setAttribution(Attribution.newBuilder()
                                    .setActor("operator")
                                    .setReason("reviewed")),
                    _ -> {});
            cluster.runFor(3_000);
            assertThat(findings.countUnaccepted()).isEqualTo(sequence < lastSequence ? 1 : 0);
        }
    }

    @Test
    void appliesAKeylessReturnToAPayoutThatIsSubmittedLater() {
        start(SEED, new ClusterConfig().setShardCount(2));
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        bank.addLogEntry(createReturnWithoutEcho(request.getIdempotencyKey()).build());
        cluster.runFor(TIMEOUT_MS);

        StoredPayout payout = readPayout(write(createSession(), request));

        assertThat(payout.getState()).isEqualTo(PayoutState.DECLINED);
        assertThat(payout.hasBankReturn()).isTrue();
        assertThat(payout.getConflictOpen()).isFalse();
    }

    private Receipt.Builder createReturnWithoutEcho(String key) {
        return createUnreadableResult("", "return-" + key).toBuilder()
                .setReturnedReceiptId(requireNonNull(bank.findReceipt(key)).getReceiptId())
                .setLacksAmount(true);
    }

    private static Receipt createUnreadableResult(String key, String receiptId) {
        return BankProvider.createInvalidReceipt(key, receiptId, false, "result must be paid, declined or returned")
                .toBuilder()
                .setMayBeReturn(true)
                .build();
    }

    private PayoutRequest writeLostPayout() {
        return writeLostPayout(createRequest());
    }

    private PayoutRequest writeLostPayout(PayoutRequest request) {
        setBankConnected(false);
        stallReplication();
        cluster.runFor(1_000);
        write(createSession(), request);
        loseEast();
        setBankConnected(true);
        return request;
    }

    /** Only the first read of the log, which precedes the fence confirmation, takes place. */
    private void rebuildFromTheLog() {
        forceFailover();
        runUntil("a payout is rebuilt", () -> !getModel().getPayouts().isEmpty());
        cluster.runFor(1_000);
    }

    /** The final audit expects a log that only the clients' payouts have caused. The monitor still checks each step. */
    @Override
    @AfterEach
    void auditFinalState() {}

    @ParameterizedTest(name = "sharesScan={0}")
    @ValueSource(booleans = {false, true})
    void opensAConflictForADishonorWithoutAKey(boolean sharesScan) {
        start(SEED);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        Receipt returned = createReturnWithoutEcho(key).build();
        bank.addLogEntry(returned);
        if (!sharesScan) {
            awaitPayout(key, StoredPayout::hasBankReturn);
        }

        bank.addLogEntry(BankProvider.createReturnWithoutEcho("", "dishonor", returned.getReceiptId(), "R68", true));

        StoredPayout payout = awaitPayout(key, row -> row.hasBankReturn() && row.getConflictOpen());
        assertThat(PayoutOutcomes.getWageStatus(payout).isPayable()).isFalse();
        cluster.runFor(TIMEOUT_MS);
        assertThat(readPayout(key).getConflictingReceiptsList()).isEqualTo(payout.getConflictingReceiptsList());
    }
}
