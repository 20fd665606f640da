package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bank that refuses, rewrites and returns payouts. */
class BankBehaviorTest extends Scenario {
    private static final long WAGE_MINOR = 100_000;

    @SeededTest
    void doesNotResendARequestThatTheBankRefusedAfterProcessingIt(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createRefusals(0, 0, 1));
        awaitState(writePayout(), PayoutState.PAID);
        assertThat(countPath("bank.refusal-after-acceptance")).isPositive();
    }

    @SeededTest
    void resendsThrottledPayoutsWithoutAnOperator(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createRefusals(1, 0, 0));
        List<String> keys = writePayouts(5);
        runUntil("a request is throttled", () -> countPath("bank.throttled") > 0);
        // The lookups are throttled too, so the refused batches stay open across the failover.
        cluster.runFor(30_000);
        awaitPromotionAfter(firstPrimary::crash);
        bank.clearFaults();
        awaitReceipts(keys);
    }

    @SeededTest
    void keepsABacklogPendingWhileTheBankLosesEveryRequest(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createLostRequests());
        writePayouts(10);
        cluster.runFor(5_000);
        List<String> keys = writePayouts(200);
        cluster.runFor(20_000);
        bank.clearFaults();
        assertThat(keys).filteredOn(bank::wasRequestLost).hasSizeBetween(1, 50);
        cluster.runFor(30_000);
        awaitReceipts(keys.stream().filter(key -> !bank.wasRequestLost(key)).toList());
    }

    @SeededTest
    void paysTheOtherPayoutsOfARequestThatOnePayoutFails(long seed) {
        start(seed);
        setBankConnected(false);
        List<String> keys = writePayouts(30);
        bank.rejectPayout(keys.getFirst());
        setBankConnected(true);
        awaitReceipts(keys.subList(1, keys.size()));
        cluster.runFor(60_000);
        long rejectionCount = countPath("bank.rejected");
        cluster.runFor(40_000);
        assertThat(countPath("bank.rejected")).isBetween(rejectionCount + 1, rejectionCount + 3);
        assertRejectedAlone(keys.getFirst());
    }

    @SeededTest
    void keepsAdjacentRejectedPayoutsPendingWithABackoff(long seed) {
        start(seed);
        setBankConnected(false);
        List<String> rejectedKeys = writePayouts(30).subList(0, 3);
        rejectedKeys.forEach(bank::rejectPayout);
        setBankConnected(true);
        cluster.runFor(60_000);
        long rejectionCount = countPath("bank.rejected");
        cluster.runFor(40_000);
        assertThat(countPath("bank.rejected")).isBetween(rejectionCount + 3, rejectionCount + 9);
        rejectedKeys.forEach(this::assertRejectedAlone);
    }

    private void assertRejectedAlone(String key) {
        StoredPayout payout = readPayout(key);
        assertThat(payout.getState()).isEqualTo(PayoutState.PENDING);
        assertThat(payout.getRejection().getAlone()).isTrue();
        assertThat(payout.getRejection().getError()).isEqualTo("HTTP 422");
    }

    @Test
    void paysThePayoutsBehindRejectedOnesThatWereNeverSent() {
        start(2, new ClusterConfig().setBankLimits(5, 0));
        setBankConnected(false);
        cluster.runFor(1_000);
        List<PayoutRequest> requests =
                Stream.generate(this::createRequest).limit(610).toList();
        requests.subList(0, 600).forEach(request -> bank.rejectPayout(request.getIdempotencyKey()));
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().writePayouts(requests, onResults));
        setBankConnected(true);

        try {
            awaitReceipts(requests.subList(600, 610).stream()
                    .map(PayoutRequest::getIdempotencyKey)
                    .toList());
        } finally {
            bank.acceptAllPayouts();
            cluster.runFor(60_000);
        }
    }

    @Test
    void keepsTheRestOfABacklogPendingOnceTheBankRejectsEveryRequest() {
        start(2, new ClusterConfig().setBankLimits(5, 2));
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(15);
        setBankConnected(true);
        runUntil("the bank accepts a request", () -> !bank.getReceipts().isEmpty());
        bank.setFaults(BankFaults.createRefusals(0, 1, 0));
        cluster.runFor(90_000);

        assertThat(keys)
                .filteredOn(key -> bank.findReceipt(key) == null)
                .isNotEmpty()
                .allMatch(key -> readPayout(key).getState() == PayoutState.PENDING);
        bank.clearFaults();
        long clearedAtMs = firstPrimary.getLoop().currentTimeMillis();
        ShardState state = firstPrimary.getNode().getState();
        runUntil("every rejection is verified", () -> state.getOpenBatches().isEmpty());
        long nowMs = firstPrimary.getLoop().currentTimeMillis();
        List<Rejection> rejections =
                keys.stream().map(key -> state.getPayout(key).getRejection()).toList();
        assertThat(rejections)
                .allMatch(rejection -> rejection.getBackoffMs() <= (nowMs - rejection.getFirstRejectedAtMs()) / 4);
        long lastAttemptAtMs =
                rejections.stream().mapToLong(Rejections::getNextAttemptAtMs).reduce(nowMs, Math::max);
        assertThat(lastAttemptAtMs - clearedAtMs)
                .as("milliseconds until the last attempt: 12 s of verification, and a quarter of 104 s")
                .isLessThanOrEqualTo(38_000);
        // Payouts that are due together are sent singly, and share the 2 requests a second with the reads of the log.
        long dueCount = rejections.stream()
                .filter(rejection -> Rejections.getNextAttemptAtMs(rejection) > lastAttemptAtMs - 2_000)
                .count();
        cluster.runFor(lastAttemptAtMs - nowMs + 1_000 * (dueCount + 1));
        assertThat(keys).allMatch(key -> bank.findReceipt(key) != null);
    }

    @Test
    void keepsABacklogPendingWhileTheBankRejectsEveryRequestAfterAFalseRefusal() {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 120_000));
        cluster.runFor(3_000);
        bank.setFaults(BankFaults.createRefusals(0, 0, 1));
        writePayout();
        runUntil(
                "the false refusal is detected",
                () -> firstPrimary.listConditionCodes().contains("bank_processed_refused_request"));
        bank.setFaults(BankFaults.NONE);
        List<PayoutRequest> requests =
                Stream.generate(this::createRequest).limit(200).toList();
        for (PayoutRequest request : requests) {
            bank.rejectPayout(request.getIdempotencyKey());
            write(createSession(), request);
        }
        cluster.runFor(5_000);
        bank.acceptAllPayouts();
        cluster.runFor(30_000);

        assertThat(requests.stream().map(PayoutRequest::getIdempotencyKey))
                .filteredOn(key -> bank.findReceipt(key) == null)
                .hasSizeBetween(1, 50);
    }

    @Test
    void keepsPayoutsPendingIfFundsEndWhileTheyAreSentSingly() {
        start(2, new ClusterConfig().setBankLimits(100, 2));
        // One request must have all payouts, and a disconnection leaves some in abandoned batches.
        List<String> keys = writeWhilePaused(() -> writePayouts(12));
        keys.forEach(bank::rejectPayout);
        runUntil("the bank rejects a request", () -> countPath("bank.rejected") > 0);
        bank.acceptAllPayouts();
        runUntil("the bank accepts 4 payouts", () -> bank.getReceipts().size() >= 4);
        keys.forEach(bank::rejectPayout);
        cluster.runFor(180_000);
        assertThat(bank.getReceipts()).hasSizeLessThan(10);

        bank.acceptAllPayouts();
        cluster.runFor(180_000 / 4);

        awaitReceipts(keys);
    }

    @ParameterizedTest
    @CsvSource({"1, 12, 1500", "3, 7, 1500", "1, 12, 60000"})
    void keepsUnfundedPayoutsPendingWhileTheBankAcceptsSmallerOnes(int shardCount, int wageCount, long lagBoundMs) {
        start(2, new ClusterConfig().setShardCount(shardCount).set(Setting.RECEIPT_LAG_BOUND_MS, lagBoundMs));
        bank.setFunds(4 * WAGE_MINOR + WAGE_MINOR / 2);
        List<String> keys = writeWageBacklog(wageCount, shardCount);

        for (int index = 0; index < 30; index++) {
            cluster.runFor(Math.max(4_000, lagBoundMs / 4));
            writeAmount(index % shardCount, 1);
        }

        assertPendingUntilFunded(keys, wageCount - 4);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void keepsUnfundedPayoutsPendingAfterDepositsThatCoverOnlySome(boolean addsWages) {
        start(2);
        bank.setFunds(0);
        List<String> keys = writeWageBacklog(12, 1);

        for (int index = 0; index < 6; index++) {
            cluster.runFor(25_000);
            bank.setFunds(WAGE_MINOR);
            if (addsWages) {
                writeAmount(0, WAGE_MINOR);
                cluster.runFor(1_000);
                writeWageBacklog(3, 1);
            }
        }
        cluster.runFor(60_000);

        assertPendingUntilFunded(keys, 6);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1000, true", "300000, false", "300000, true"})
    void alarmsUntilRejectedPayoutsArePaidOrCancelled(long lagBoundMs, boolean cancelsPayouts) {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, lagBoundMs));
        List<String> keys = writeWageBacklog(3, 1);
        keys.forEach(bank::rejectPayout);
        long resendDelayMs = lagBoundMs + 20_000;
        cluster.runFor(resendDelayMs);

        for (int index = 0; index < 12; index++) {
            awaitState(writeAmount(0, 1), PayoutState.PAID);
            assertThat(listBankAlarms())
                    .anySatisfy(message -> assertThat(message).contains("of 3 payouts"));
            cluster.runFor(resendDelayMs / 4);
        }

        if (cancelsPayouts) {
            operator.setOutboxPaused(0, true);
            cluster.runFor(resendDelayMs);
            keys.forEach(key -> operator.cancelPayout(0, key));
            keys.forEach(key -> awaitState(key, PayoutState.CANCELLED));
            operator.setOutboxPaused(0, false);
            cluster.runFor(lagBoundMs + 60_000);
        } else {
            bank.acceptAllPayouts();
            cluster.runFor(resendDelayMs + getMaxBackoffMs());
            awaitReceipts(keys);
        }
        assertThat(listBankAlarms()).isEmpty();
    }

    private List<String> listBankAlarms() {
        return cluster.getMachines().stream()
                .flatMap(machine -> machine.listConditions().stream())
                .filter(condition ->
                        condition.getCode().equals("rejected_payouts") && condition.getSeverity() == Severity.CRITICAL)
                .map(Condition::getMessage)
                .toList();
    }

    @Test
    void keepsASingleUnfundedPayoutPending() {
        start(2);
        bank.setFunds(4 * WAGE_MINOR);
        List<String> keys = writeWageBacklog(5, 1);
        cluster.runFor(60_000);

        assertPendingUntilFunded(keys, 1);
    }

    private List<String> writeWageBacklog(int wageCount, int shardCount) {
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = IntStream.range(0, wageCount)
                .mapToObj(index -> writeAmount(index % shardCount, WAGE_MINOR))
                .toList();
        setBankConnected(true);
        return keys;
    }

    private String writeAmount(int shard, long amountMinor) {
        return write(
                createSession(),
                clients.createRequest(shard, shard).toBuilder()
                        .setCurrency("USD")
                        .setAmountMinor(amountMinor)
                        .build());
    }

    private void assertPendingUntilFunded(List<String> keys, int minUnfundedCount) {
        List<PayoutState> states = keys.stream()
                .filter(key -> bank.findReceipt(key) == null)
                .map(key -> readPayout(key).getState())
                .toList();
        bank.acceptAllPayouts();
        assertThat(states).hasSizeGreaterThanOrEqualTo(minUnfundedCount).containsOnly(PayoutState.PENDING);
        cluster.runFor(60_000 + getMaxBackoffMs());
        awaitReceipts(keys);
    }

    /** A backoff is a quarter of the time since the first rejection. */
    private long getMaxBackoffMs() {
        return cluster.getWorld().scheduler().getNowMs() / 4;
    }

    @ParameterizedTest
    @CsvSource({"3, 1500", "40, 1500", "40, 300000"})
    void paysLaterPayoutsAtOnceWhileRejectedOnesStayPending(int rejectedCount, long lagBoundMs) {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, lagBoundMs));
        writeBacklog(rejectedCount).forEach(bank::rejectPayout);
        cluster.runFor(lagBoundMs + 20_000);

        List<String> validKeys = writePayouts(20);
        cluster.runFor(2_000);

        assertThat(validKeys).allMatch(key -> bank.findReceipt(key) != null);
        bank.acceptAllPayouts();
        cluster.runFor(lagBoundMs + 20_000);
    }

    private List<String> writeBacklog(int payoutCount) {
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(payoutCount);
        setBankConnected(true);
        return keys;
    }

    @Test
    void keepsPayoutsPendingAcrossAFailoverWhileTheBankRejectsEveryRequest() {
        start(2);
        awaitState(writePayout(), PayoutState.PAID);
        cluster.runFor(1_000);
        bank.setFaults(BankFaults.createRefusals(0, 1, 0));
        List<String> keys = writePayouts(10);
        cluster.runFor(40_000);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(80_000);

        assertThat(keys).allMatch(key -> readPayout(key).getState() == PayoutState.PENDING);
        bank.clearFaults();
        ShardState state = cluster.getPrimary(0).getNode().getState();
        runUntil("every rejection is verified", () -> state.getOpenBatches().isEmpty());
        long nowMs = cluster.getPrimary(0).getLoop().currentTimeMillis();
        // A rejected payout waits for at most a quarter of the time since its first rejection.
        long maxWaitMs =
                (nowMs - state.getPayout(keys.getFirst()).getRejection().getFirstRejectedAtMs()) / 4;
        cluster.runFor(maxWaitMs + 2_000);
        assertThat(keys).allMatch(key -> bank.findReceipt(key) != null);
    }

    @SeededTest
    void paysThePayoutsBehindRejectedOnesAfterASwitchover(long seed) {
        start(seed);
        setBankConnected(false);
        writePayouts(30).forEach(bank::rejectPayout);
        setBankConnected(true);
        cluster.runFor(50_000);
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> validKeys = writePayouts(20);

        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));
        setBankConnected(true);

        cluster.runUntil(
                "the valid payouts are sent",
                70_000,
                () -> validKeys.stream().allMatch(key -> bank.findReceipt(key) != null));
        bank.acceptAllPayouts();
        cluster.runFor(60_000);
    }

    @SeededTest
    void settlesAndReconstructsFromRewrittenReceipts(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        bank.enableNameRewriting();
        awaitState(writePayout(), PayoutState.PAID);
        stallReplication();
        String key = writePayout();
        awaitReceipts(List.of(key));
        awaitPromotionAfter(() -> {
            getWitness(Site.EAST).crash();
            firstPrimary.crash();
        });
        assertThat(awaitGapStatus(key, GapStatus.RECONSTRUCTED).getConflictingReceiptsList())
                .isEmpty();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void takesAReturnForNoSecondArrival(long seed) {
        start(seed);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R06");
        awaitPromotionAfter(firstPrimary::crash);
        assertThat(awaitState(key, PayoutState.DECLINED).getBankReturn().getCode())
                .isEqualTo("R06");
        assertThat(readPayout(key).getConflictingReceiptsList()).isEmpty();
    }
}
