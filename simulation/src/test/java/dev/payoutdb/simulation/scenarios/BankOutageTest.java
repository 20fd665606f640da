package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator delivers pending payouts by other means. The bank fails a test at a key's second arrival. */
class BankOutageTest extends Scenario {
    private static final long SEED = 2;
    private static final long LAG_BOUND_MS = 20_000;
    private static final long OUTAGE_MS = 10_000;

    private List<PayoutRequest> requests;

    /** No periodic read finds the manual payments in time. */
    private static ClusterConfig createConfig(long lagBoundMs) {
        return new ClusterConfig()
                .set(Setting.RECEIPT_LAG_BOUND_MS, lagBoundMs)
                .set(Setting.RECEIPT_LOG_INTERVAL_MS, 100_000);
    }

    private void startWithRareReads(long seed, long lagBoundMs) {
        start(seed, createConfig(lagBoundMs));
        awaitState(writePayout(), PayoutState.PAID);
    }

    private void writeRequests() {
        requests = Stream.generate(this::createRequest).limit(5).toList();
        requests.forEach(request -> write(createSession(), request));
    }

    private void runOutage(long durationMs) {
        setBankConnected(false);
        cluster.runFor(1_000);
        writeRequests();
        cluster.runFor(durationMs - 1_000);
    }

    private void payManually(long lagMs) {
        for (PayoutRequest request : requests) {
            bank.addForeignReceipt(request);
            bank.hideReceipts(request.getIdempotencyKey(), lagMs);
        }
    }

    private void assertPaidByTheManualReceipts() {
        cluster.runFor(LAG_BOUND_MS);
        requests.forEach(request -> awaitState(request.getIdempotencyKey(), PayoutState.PAID));
        awaitState(writePayout(), PayoutState.PAID);
        assertThat(requests)
                .allMatch(request ->
                        getModel().findPayout(request.getIdempotencyKey()).getLastBatch() == null);
    }

    private void restartGateways() {
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Scenario::restart);
    }

    @SeededTest
    void waitsForTheLagBoundAfterAnOutage(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        cluster.runFor(3_000);
        assertThat(firstPrimary.listConditionCodes()).contains("receipt_log_unread");
        assertPaidByTheManualReceipts();
        assertThat(firstPrimary.listConditionCodes()).doesNotContain("receipt_log_unread");
    }

    @SeededTest
    void readsTheLogAfterAShortOutageWithoutWaitingForALongLagBound(long seed) {
        startWithRareReads(seed, 300_000);
        runOutage(2_000);
        payManually(4_000);
        String key = writePayout();

        setBankConnected(true);

        cluster.runUntil("the other payout is sent", 8_000, () -> bank.findReceipt(key) != null);
        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAlthoughEveryGatewayStartsAfterTheOutage(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(gateway -> gateway.stopInOrder(() -> {}));
        runOutage(OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);
        cluster.healAll();

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAlthoughACutOffGatewayHasNotNoticedTheOutage(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        PacketFilter cut = isolate(getMachine("gateway-central"));
        bank.setConnected("gateway-east", false);
        bank.setConnected("gateway-west", false);
        cluster.runFor(2_000);
        writeRequests();
        cluster.runFor(OUTAGE_MS);
        awaitPromotionAfter(firstPrimary::crash);
        payManually(LAG_BOUND_MS);

        cut.remove();

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAfterAFailoverAtTheEndOfTheOutage(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(OUTAGE_MS);
        payManually(LAG_BOUND_MS);
        setBankConnected(true);
        cluster.runFor(3_000);

        awaitPromotionAfter(firstPrimary::crash);

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAfterAnOutageThatIsShortForEachOfTwoPrimaries(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(4_500);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(2_000);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        assertPaidByTheManualReceipts();
    }

    private void setFollowersClocksBack() {
        cluster.getNodes(0).stream()
                .filter(node -> !node.equals(firstPrimary))
                .forEach(node -> node.getLoop().stepWallClock(-60_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAnInheritedOutageInFullAlthoughTheSuccessorsClockIsBehind(boolean stallsReplication) {
        startWithRareReads(SEED, LAG_BOUND_MS);
        setFollowersClocksBack();
        cluster.runFor(1_000);
        if (stallsReplication) {
            stallReplication();
        }
        runOutage(4_500);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(2_000);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        assertPaidByTheManualReceipts();
    }

    @Test
    void countsAnInheritedOutageInFullAlthoughTheSuccessorIsNewAndItsClockIsBehind() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        List<Machine> followers = cluster.getNodes(0).stream()
                .filter(node -> !node.equals(firstPrimary))
                .toList();
        followers.forEach(Machine::crash);
        runOutage(4_500);
        awaitPromotionAfter(() -> {
            firstPrimary.crash();
            followers.forEach(Machine::start);
            setFollowersClocksBack();
        });
        cluster.runFor(1_000);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        assertPaidByTheManualReceipts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAnInheritedOutageOfSubmissionsInFullAlthoughTheSuccessorsClockIsBehind(boolean areRefused) {
        startWithRareReads(SEED, LAG_BOUND_MS);
        setFollowersClocksBack();

        failOverInAnOutageOfSubmissions(areRefused, 4_000);

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAfterAnOutageWhoseStartOnlyTheEarlierPrimarySaw(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(1_800);
        long promotionMs = timePromotion(firstPrimary::crash);
        cluster.runFor(3_500 - promotionMs);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        assertPaidByTheManualReceipts();
    }

    @ParameterizedTest
    @CsvSource({"true, 4000", "false, 4000", "true, 12000", "false, 12000"})
    void continuesAnOutageOfSubmissionsAfterAFailover(boolean areRefused, long failoverAtMs) {
        startWithRareReads(SEED, LAG_BOUND_MS);

        failOverInAnOutageOfSubmissions(areRefused, failoverAtMs);

        assertPaidByTheManualReceipts();
    }

    private void failOverInAnOutageOfSubmissions(boolean areRefused, long failoverAtMs) {
        bank.setFaults(areRefused ? BankFaults.createRefusals(1, 0, 0) : BankFaults.createLostRequests());
        writePayoutsFor(failoverAtMs);
        awaitPromotionAfter(firstPrimary::crash);
        writePayoutsFor(1_500);
        writePayouts(10);
        writeRequests();
        cluster.runFor(failoverAtMs - 4_000);
        payManually(LAG_BOUND_MS);
        bank.clearFaults();
        cluster.runFor(2 * LAG_BOUND_MS);
    }

    private void writePayoutsFor(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 250) {
            writePayout();
            cluster.runFor(250);
        }
    }

    @SeededTest
    void waitsAfterAnOutageThatBeganAndEndedWithoutAPrimary(long seed) {
        start(
                seed,
                new ClusterConfig()
                        .set(Setting.RECEIPT_LAG_BOUND_MS, LAG_BOUND_MS)
                        .set(Setting.FAILURE_TIMEOUT_MS, 2 * OUTAGE_MS));
        setBankConnected(false);
        cluster.runFor(500);
        writeRequests();
        firstPrimary.crashSilently();
        cluster.runFor(OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        awaitPromotionAfter(() -> setBankConnected(true));

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsAgainAfterASecondOutage(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(OUTAGE_MS);
        setBankConnected(true);
        cluster.runFor(LAG_BOUND_MS / 4);
        setBankConnected(false);
        cluster.runFor(OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        setBankConnected(true);
        restartGateways();

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void readsTheLogAfterAPause(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        writeRequests();
        payManually(0);

        operator.setOutboxPaused(0, false);

        assertPaidByTheManualReceipts();
    }

    @Test
    void waitsOnceASubmissionEndsAnOutageThatNoProbeShows() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createLostRequests());
        writePayouts(10);
        cluster.runFor(5_000);
        writePayouts(60);
        writeRequests();
        writePayouts(1);
        cluster.runFor(OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        bank.clearFaults();

        cluster.runFor(LAG_BOUND_MS);
        assertPaidByTheManualReceipts();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_150, 10_000})
    void sendsAtOnceAfterAFailoverWithAHealthyBank(long failureTimeoutMs) {
        start(
                SEED,
                new ClusterConfig()
                        .set(Setting.RECEIPT_LAG_BOUND_MS, 300_000)
                        .set(Setting.FAILURE_TIMEOUT_MS, failureTimeoutMs));
        awaitState(writePayout(), PayoutState.PAID);
        awaitPromotionAfter(() -> {
            firstPrimary.crashSilently();
            restart(getMachine("gateway-central"));
        });

        String key = writePayout();

        cluster.runUntil("the payout is sent", 1_000, () -> bank.findReceipt(key) != null);
    }

    @SeededTest
    void keepsSendingWhileTheGatewaysRestartInTurn(long seed) {
        startWithRareReads(seed, 300_000);
        for (Machine gateway : cluster.getMachines(ProcessKind.GATEWAY)) {
            gateway.stopInOrder(gateway::start);
            cluster.runFor(2_000);

            String key = writePayout();

            cluster.runUntil("the payout is sent", 1_500, () -> bank.findReceipt(key) != null);
        }
    }

    @SeededTest
    void readsTheLogAfterAResumeThatAFailoverFollows(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        writeRequests();
        payManually(0);
        network.dropPackets(matchNewAppends(LogRecord.KindCase.BANK_UPDATE)
                .and(packet -> packet.source().equals(firstPrimary.getName())));
        operator.setOutboxPaused(0, false);
        runUntil(
                "the resume is applied",
                () -> !firstPrimary.getNode().getState().getHeader().getOutboxPaused());

        awaitPromotionAfter(firstPrimary::crash);

        assertPaidByTheManualReceipts();
    }

    @SeededTest
    void waitsForTheShardsThatAttributeAPaymentWithAnotherAccount(long seed) {
        start(seed, new ClusterConfig().setShardCount(2).set(Setting.RECEIPT_LOG_INTERVAL_MS, 100_000));
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        PayoutRequest request = clients.createRequest(0, 1);
        String key = write(createSession(), request);
        bank.addForeignReceipt(request.toBuilder()
                .setAccountId(clients.createRequest(1, 1).getAccountId())
                .build());

        PacketFilter notices = network.holdPackets(matchFrom(cluster.getPrimary(1), MessageCase.RECEIPT_NOTICE));
        operator.setOutboxPaused(0, false);
        cluster.runFor(8_000);
        notices.remove();

        awaitPayout(key, StoredPayout::getConflictOpen);
        assertThat(getModel().findPayout(key).getLastBatch()).isNull();
    }

    @Test
    void measuresAnOutageFromTheFirstGatewayThatNoticedIt() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        cluster.runFor(3_000);
        for (Machine gateway : cluster.getMachines(ProcessKind.GATEWAY)) {
            bank.setConnected(gateway.getName(), false);
            cluster.runFor(3_000);
        }
        writeRequests();
        payManually(LAG_BOUND_MS);

        setBankConnected(true);

        cluster.runFor(LAG_BOUND_MS);
        assertPaidByTheManualReceipts();
    }

    @Test
    void waitsForTheLagBoundAfterAnOutageThatAnIdleGatewayMissed() {
        runSetUp(() -> {
            startWithRareReads(SEED, LAG_BOUND_MS);
            List<Machine> gateways = cluster.getMachines(ProcessKind.GATEWAY);
            // An idle gateway's connection to a hanging bank stays open, and the outage ends before its next batch.
            network.dropPackets(matchFrom(gateways.getFirst(), MessageCase.PULL));
            gateways.stream().skip(1).forEach(gateway -> bank.setConnected(gateway.getName(), false));
            cluster.runFor(OUTAGE_MS);
            writeRequests();
            cluster.runFor(1_000);
            assertThat(requests).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) == null);
        });

        setBankConnected(true);
        cluster.runFor(LAG_BOUND_MS - 1_000);

        assertThat(requests).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) == null);
    }

    @SeededTest
    void waitsForTheLagBoundAfterAHangThatOnlyOneGatewayNoticed(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        cluster.runFor(OUTAGE_MS);
        // The other gateways get no batch, so they send no probe.
        List<PacketFilter> filters = cluster.getMachines(ProcessKind.GATEWAY).stream()
                .skip(1)
                .map(gateway -> network.dropPackets(matchTo(gateway, MessageCase.HANDOVER)
                        .and(Scenario::isBatchHandover)
                        .or(matchTo(gateway, MessageCase.RECEIPT_READ))))
                .toList();
        bank.hang();
        writeRequests();
        cluster.runFor(2 * OUTAGE_MS);
        payManually(LAG_BOUND_MS);

        bank.clearFaults();
        filters.forEach(PacketFilter::remove);

        assertPaidOnce();
    }

    /** A batch that was never written may have named the payouts. */
    private void assertPaidOnce() {
        cluster.runFor(2 * LAG_BOUND_MS);
        requests.forEach(request -> awaitState(request.getIdempotencyKey(), PayoutState.PAID));
        awaitState(writePayout(), PayoutState.PAID);
    }

    @SeededTest
    void keepsSendingWhileOneGatewayCannotReachTheBank(long seed) {
        startWithRareReads(seed, 300_000);
        bank.setConnected("gateway-central", false);
        for (int count = 0; count < 3; count++) {
            cluster.runFor(OUTAGE_MS);

            String key = writePayout();

            cluster.runUntil("the payout is sent", 1_000, () -> bank.findReceipt(key) != null);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheLagBoundAfterAPause(boolean failsOver) {
        startWithRareReads(SEED, LAG_BOUND_MS);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        writeRequests();
        payManually(LAG_BOUND_MS);
        if (failsOver) {
            network.dropPackets(matchNewAppends(LogRecord.KindCase.BANK_UPDATE)
                    .and(packet -> packet.source().equals(firstPrimary.getName())));
        }

        operator.setOutboxPaused(0, false);

        runUntil(
                "the resume is applied",
                () -> !firstPrimary.getNode().getState().getHeader().getOutboxPaused());
        if (failsOver) {
            awaitPromotionAfter(firstPrimary::crash);
        } else {
            String key = writePayout();
            cluster.runUntil("the later payout is sent", 2_000, () -> bank.findReceipt(key) != null);
        }
        assertPaidByTheManualReceipts();
    }

    @Test
    void keepsSendingWhileTheBankThrottlesItsLog() {
        start(SEED, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 300_000));
        awaitState(writePayout(), PayoutState.PAID);
        bank.throttleLog(LAG_BOUND_MS);
        for (int count = 0; count < 10; count++) {
            cluster.runFor(OUTAGE_MS);

            String key = writePayout();

            cluster.runUntil("the payout is sent", 1_000, () -> bank.findReceipt(key) != null);
        }
    }

    /** The bank is never available for a whole lag bound. */
    private void runFlappingBank(long outageMs, long availableMs) {
        for (long elapsedMs = 0; elapsedMs < 3 * LAG_BOUND_MS; elapsedMs += outageMs + availableMs) {
            setBankConnected(false);
            cluster.runFor(outageMs);
            setBankConnected(true);
            cluster.runFor(availableMs);
        }
    }

    @Test
    void sendsLaterPayoutsWhileLongOutagesRecur() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        runFlappingBank(OUTAGE_MS, OUTAGE_MS);

        String key = writePayout();

        cluster.runUntil("the payout is sent", 1_000, () -> bank.findReceipt(key) != null);
    }

    @Test
    void sendsEarlierPayoutsWhileShortOutagesRecur() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        runOutage(2_000);

        runFlappingBank(1_500, 3_000);

        assertThat(requests).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) != null);
    }

    @Test
    void sendsEarlierPayoutsWhileOutagesRecurOnlyOnceTheyCountAsShort() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        runOutage(OUTAGE_MS);
        runFlappingBank(OUTAGE_MS, OUTAGE_MS);

        // At any time, the last lag bound has had an outage, and so may hide a manual delivery.
        assertThat(requests).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) == null);
        assertThat(firstPrimary.listConditions())
                .filteredOn(condition -> condition.getCode().equals("receipt_log_unread"))
                .singleElement()
                .matches(condition -> condition.getRemedy().contains("raise min_bank_outage_ms"));

        cluster.reloadTopology(createConfig(LAG_BOUND_MS).set(Setting.MIN_BANK_OUTAGE_MS, OUTAGE_MS + 5_000));
        runFlappingBank(OUTAGE_MS, 2 * OUTAGE_MS - 2_000);

        assertThat(requests).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) != null);
    }

    @SeededTest
    void sendsEarlierPayoutsInTheEndWhileLongOutagesRecur(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        runOutage(OUTAGE_MS);
        List<PayoutRequest> undelivered = new ArrayList<>(requests);
        undelivered.addAll(Stream.generate(this::createRequest).limit(10).toList());
        undelivered.stream().skip(requests.size()).forEach(request -> write(createSession(), request));

        for (int count = 0; count < 8; count++) {
            if (readPayout(undelivered.getFirst().getIdempotencyKey()).getState() == PayoutState.PENDING) {
                requests = List.of(undelivered.removeFirst());
                payManually(LAG_BOUND_MS);
            }
            setBankConnected(true);
            cluster.runFor(OUTAGE_MS);
            setBankConnected(false);
            cluster.runFor(OUTAGE_MS);
        }

        assertThat(undelivered).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) != null);
    }

    @SeededTest
    void trustsRefusalsAfterRefusedPayoutsWereDeliveredManually(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createRefusals(1, 0, 0));
        writeRequests();
        cluster.runFor(3_000);
        operator.setOutboxPaused(0, true);
        bank.clearFaults();
        cluster.runFor(1_000);
        assertThat(firstPrimary.getNode().getState().getOpenBatches().values()).anyMatch(StoredBatch::hasRefusal);
        payManually(0);

        operator.setOutboxPaused(0, false);

        assertPaidOnce();
        assertThat(firstPrimary.getNode().getState().getOpenBatches()).isEmpty();
        assertThat(firstPrimary.listConditionCodes()).doesNotContain("bank_processed_refused_request");
    }

    @Test
    void doesNotResendARefusedPayoutWhoseManualReceiptOnlyALookupShows() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createRefusals(1, 0, 0));
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        cluster.runFor(500);
        operator.setOutboxPaused(0, true);
        bank.clearFaults();
        cluster.runFor(3_000);
        bank.addForeignReceipt(request);
        bank.omitFromLog(key);

        // A lookup of the uncertain payout alone would record the receipt before the refusal is verified.
        PacketFilter singleLookups = network.dropPackets(packet -> packet.envelope()
                .getReceiptRead()
                .getLookup()
                .getIdempotencyKeysList()
                .equals(List.of(key)));
        operator.setOutboxPaused(0, false);
        cluster.runFor(3 * LAG_BOUND_MS);
        singleLookups.remove();

        cluster.runFor(3 * LAG_BOUND_MS);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
    }

    @Test
    void keepsWaitingAlthoughAServerStatesALowerLagBound() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setStatedLagBoundMs(LAG_BOUND_MS);
        cluster.runFor(3_000);
        runOutage(OUTAGE_MS);
        payManually(LAG_BOUND_MS);
        bank.setStatedLagBoundMs(0);

        setBankConnected(true);

        cluster.runFor(3_000);
        bank.setStatedLagBoundMs(LAG_BOUND_MS);
        assertPaidByTheManualReceipts();
    }

    @Test
    void waitsForTheLagBoundAfterTheResendOfASingleRefusalIsDue() {
        runSetUp(() -> {
            startWithRareReads(SEED, LAG_BOUND_MS);
            bank.setFaults(BankFaults.createRefusals(1, 0, 0));
            requests = List.of(createRequest());
            write(createSession(), requests.getFirst());
            cluster.runFor(LAG_BOUND_MS - 2_000);
        });
        String key = requests.getFirst().getIdempotencyKey();
        boolean wasPending = readPayout(key).getState() == PayoutState.PENDING;

        bank.clearFaults();

        // A manual delivery at this time would be visible only one lag bound later.
        cluster.runFor(LAG_BOUND_MS - 1_000);
        assertThat(wasPending && bank.findReceipt(key) != null).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsARefusalsWaitFromTheLastTimeThatItsPayoutsCouldBeDelivered(boolean isAcceptedNext) {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createRefusals(1, 0, 0));
        writeRequests();
        cluster.runFor(4_000);
        assertThat(requests)
                .allMatch(request -> readPayout(request.getIdempotencyKey()).getState() == PayoutState.PENDING);
        payManually(LAG_BOUND_MS);

        bank.clearFaults();
        if (isAcceptedNext) {
            awaitState(writePayout(), PayoutState.PAID);
        }

        assertPaidOnce();
    }

    /** Has the bank accept a request, whose answer arrives after {@code answerDelayMs}. */
    private void acceptWithDelayedAnswer(long answerDelayMs) {
        bank.delayNextAnswer(answerDelayMs);
        awaitReceipts(List.of(writePayout()));
    }

    /** Delivers those of {@link #requests} that the runbook permits, and ends the outage. */
    private void payPendingManuallyAndEndOutage() {
        requests = requests.stream()
                .filter(request -> readPayout(request.getIdempotencyKey()).getState() == PayoutState.PENDING)
                .toList();
        payManually(LAG_BOUND_MS);
        bank.clearFaults();
    }

    @SeededTest
    void takesNoEarlierRequestsAnswerForAnAcceptanceAfterARefusal(long seed) {
        startWithRareReads(seed, LAG_BOUND_MS);
        acceptWithDelayedAnswer(1_500);
        bank.throttleSubmissions();
        PayoutRequest refused = createRequest();
        requests = List.of(refused);
        write(createSession(), refused);
        cluster.runFor(LAG_BOUND_MS - 2_000);

        payPendingManuallyAndEndOutage();

        assertPaidOnce();
        assertThat(requests).isEmpty();
        awaitState(refused.getIdempotencyKey(), PayoutState.PAID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoEarlierRequestsAnswerForTheEndOfAnOutageOfSubmissions(boolean areRefused) {
        startWithRareReads(SEED, LAG_BOUND_MS);
        acceptWithDelayedAnswer(2 * OUTAGE_MS);
        if (areRefused) {
            bank.throttleSubmissions();
        } else {
            bank.setFaults(BankFaults.createLostRequests());
        }
        writePayoutsFor(OUTAGE_MS);
        cluster.runFor(OUTAGE_MS);
        writeRequests();
        cluster.runFor(LAG_BOUND_MS - 3_000);

        payPendingManuallyAndEndOutage();

        assertThat(requests).isNotEmpty();
        cluster.runFor(2 * LAG_BOUND_MS);
        assertPaidOnce();
    }

    @Test
    void sendsNoTrialPayoutThatWasJustDeliveredManually() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createLostRequests());
        List<PayoutRequest> written =
                Stream.generate(this::createRequest).limit(60).toList();
        for (PayoutRequest request : written) {
            write(createSession(), request);
            cluster.runFor(500);
        }
        cluster.runFor(LAG_BOUND_MS - 2_000);
        requests = written.stream()
                .filter(request -> readPayout(request.getIdempotencyKey()).getState() == PayoutState.PENDING)
                .toList();
        assertThat(requests).isNotEmpty();
        payManually(LAG_BOUND_MS);

        bank.clearFaults();

        cluster.runFor(2 * LAG_BOUND_MS);
        assertPaidOnce();
    }

    @Test
    void sendsAfterAResumeAlthoughAnotherShardIsDown() {
        start(SEED, new ClusterConfig().setShardCount(2));
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        String key = write(createSession(), clients.createRequest(0, 0));
        cluster.getNodes(1).forEach(Machine::crash);

        operator.setOutboxPaused(0, false);

        awaitReceipts(List.of(key));
    }

    @Test
    void waitsOnceASubmissionEndsAnOutageOfRefusals() {
        startWithRareReads(SEED, LAG_BOUND_MS);
        bank.setFaults(BankFaults.createRefusals(1, 0, 0));
        for (int count = 0; count < 20; count++) {
            writePayout();
            cluster.runFor(500);
        }
        writePayouts(30);
        writeRequests();
        payManually(LAG_BOUND_MS);

        bank.clearFaults();

        cluster.runFor(LAG_BOUND_MS);
        assertPaidByTheManualReceipts();
    }
}
