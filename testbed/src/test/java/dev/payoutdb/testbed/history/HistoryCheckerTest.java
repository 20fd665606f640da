package dev.payoutdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.testbed.history.ApiModel.Commit;
import dev.payoutdb.testbed.history.ApiModel.Destination;
import dev.payoutdb.testbed.history.ApiModel.Gap;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import dev.payoutdb.testbed.history.ApiModel.Request;
import dev.payoutdb.testbed.history.Observation.Exchange;
import dev.payoutdb.testbed.history.Observation.Kind;
import dev.payoutdb.testbed.history.Violations.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test plants one violation in a correct run, and expects the checker to name it.
 *
 * <p>The run has six payouts of one account. Payout {@code i} is sent at second {@code 10 + i}, has position {@code 1 +
 * i}, and is acknowledged 10 ms later. Payouts 2 and 3 are in the gap of a promotion at 13.5 s that is signed off at 16 s.
 */
class HistoryCheckerTest {
    private static final long SECOND = 1_000_000;
    private static final int ACCOUNT = 7;
    private static final int ON_PRIMARY = 0;
    private static final int IN_GAP = 2;
    private static final int IN_NEW_EPOCH = 4;
    private static final CheckOptions OPTIONS = CheckOptions.DEFAULT.withSettleTimeout(Duration.ZERO);

    private final History history = new History(new KeySpace(1, 0));
    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void recordCorrectRun() {
        cluster.replayPosition = 2;
        cluster.endPosition = 4;
        cluster.promotedMicros = 13 * SECOND + SECOND / 2;
        cluster.signedOffMicros = 16 * SECOND;
        for (int count = 0; count < 6; count++) {
            long sentMicros = (10 + count) * SECOND;
            int index = sendPayout(sentMicros);
            Payout payout = createPayout(index, count < IN_NEW_EPOCH ? 1 : 2);
            history.recordAcknowledgement(index, payout, sentMicros + 10_000);
            if (count == IN_GAP || count == IN_GAP + 1) {
                payout = moveToLedger(payout);
                cluster.ledgerEntries.add(payout);
            }
            storePayout(payout);
            cluster.receipts.add(createReceipt(index, count < IN_GAP ? sentMicros + 50_000 : 17 * SECOND));
        }
    }

    @Test
    void findsAFalseReportOfAMissingReceipt() {
        cluster.missingReceiptKeys.add(cluster.receipts.getFirst().idempotencyKey());

        assertThat(checkHistory().violations())
                .singleElement()
                .asString()
                .contains("a receipt of the log is reported as missing");
    }

    @Test
    void passesCorrectRun() {
        observePayout(1, 20, Observation.NO_BUDGET, ON_PRIMARY, 1, "pending");
        observePayout(1, 21, Observation.NO_BUDGET, ON_PRIMARY, 100, "paid");
        observeAccount(1, 22, 0, 6);

        Verdict verdict = checkHistory();

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.isSettled()).isTrue();
        assertThat(verdict.counts())
                .containsEntry(Tally.PAID, 6L)
                .containsEntry(Tally.RECOVERED, 2L)
                .containsEntry(Tally.CHECKED_READS, 3L);
    }

    @Test
    void countsAnAcceptanceAndItsEventsAsOneArrival() {
        Receipt settlement = cluster.receipts.get(ON_PRIMARY);
        Receipt acceptance = withField(settlement, "result", "submitted");
        cluster.receipts.set(ON_PRIMARY, acceptance);
        assertViolation(Promise.API, "a result that the provider's log lacks");

        cluster.receipts.addAll(List.of(settlement, acceptance, settlement));
        assertThat(checkHistory().violations()).isEmpty();
        assertThat(checkHistory().isSettled()).isTrue();

        cluster.receipts.add(withField(settlement, "result", "declined"));
        assertViolation(Promise.API, "differs from its receipt");

        cluster.receipts.add(withField(acceptance, "receipt_id", "other"));
        assertViolation(Promise.P2, "arrived at the provider again");
    }

    @Test
    void findsASubmittedPayoutThatBecomesPendingAgain() {
        observePayout(1, 20, Observation.NO_BUDGET, ON_PRIMARY, 50, "submitted");
        observePayout(1, 21, Observation.NO_BUDGET, ON_PRIMARY, 60, "pending");
        assertThat(checkHistory().violations()).singleElement().asString().contains("changed its state");
    }

    @Test
    void findsMissingPayout() {
        cluster.payouts.remove(getKey(ON_PRIMARY));
        assertViolation(Promise.P1, "acknowledged payout is missing");
        assertViolation(Promise.P1, "receipt has no payout");
    }

    @Test
    void findsMissingPayoutThatOnlyReadShowed() {
        observePayout(Observation.NO_SESSION, 21, 0, sendPayout(20 * SECOND), 7, "pending");
        assertViolation(Promise.P1, "read showed is missing");
    }

    @Test
    void findsReadThatContradictsEarlierRun() {
        observePayout(Observation.NO_SESSION, 20, 0, ON_PRIMARY, 1, "pending");
        observePayout(Observation.NO_SESSION, 21, 0, ON_PRIMARY, 100, "paid");
        observePayout(Observation.NO_SESSION, 21, 0, sendPayout(20 * SECOND), 7, "pending");
        history.resumeRun();
        observePayout(Observation.NO_SESSION, 30, 0, ON_PRIMARY, 1, "pending");
        assertViolation(Promise.P3, "older than one answered before");
        assertViolation(Promise.P1, "read showed is missing");
        assertThat(checkHistory().counts()).containsEntry(Tally.CHECKED_READS, 1L);
    }

    @Test
    void reportsFullHistoryAndRecordsAgainInNextRun() {
        Observation observation = Observation.fromAccount(
                createExchange(Observation.NO_SESSION, 20, Observation.NO_BUDGET), Kind.ACCOUNT, ACCOUNT, 6);
        for (int count = 0; count < History.MAX_OBSERVATIONS + 3; count++) {
            history.recordObservation(observation);
        }
        assertThat(checkHistory().format()).contains("the last 3 sampled answers were not checked");

        history.resumeRun();
        observeAccount(Observation.NO_SESSION, 30, 0, 5);
        assertViolation(Promise.P3, "older than one answered before");
        assertThat(checkHistory().format()).doesNotContain("not checked");
    }

    @Test
    void findsPayoutOnPrimaryAndInLedger() {
        storePayout(createPayout(IN_GAP, 1));
        assertViolation(Promise.P1, "location differs");
    }

    @Test
    void findsGapPayoutThatLedgerOmits() {
        cluster.ledgerEntries.removeFirst();
        assertViolation(Promise.P1, "location differs");
        storePayout(createPayout(IN_GAP, 1));
        assertViolation(Promise.P1, "range is not in the ledger");
    }

    @Test
    void comparesLocationWithRangeIfAnotherGeneratorReadsTheLedger() {
        HistoryChecker checker = new HistoryChecker(cluster);
        CheckOptions options = OPTIONS.withLedgerEntriesOf(_ -> false);
        cluster.ledgerEntries.add(cluster.ledgerEntries.getLast());
        assertThat(checker.check(List.of(history), options).violations()).isEmpty();

        storePayout(createPayout(IN_GAP, 1));

        assertThat(checker.check(List.of(history), options).violations())
                .extracting(Violation::rule)
                .containsExactly("a payout in a ledger's range is not in the ledger");
    }

    @Test
    void findsEntryListedTwice() {
        cluster.ledgerEntries.add(cluster.ledgerEntries.getLast());
        assertViolation(Promise.P1, "location differs");
    }

    @Test
    void findsEntryOutsideRange() {
        cluster.replayPosition = 3;
        assertViolation(Promise.P1, "outside the ledger's range");
    }

    @Test
    void findsEntriesOutOfOrder() {
        Collections.reverse(cluster.ledgerEntries);
        assertViolation(Promise.API, "not in log order");
    }

    @Test
    void findsEntryThatLookupLacks() {
        cluster.payouts.remove(getKey(IN_GAP));
        assertViolation(Promise.P1, "not found by its key");
    }

    @Test
    void findsKeyThatNoClientSent() {
        cluster.ledgerEntries.add(withField(cluster.ledgerEntries.getLast(), "idempotency_key", "invented"));
        assertViolation(Promise.P1, "no client sent");
    }

    @Test
    void findsStoredPayoutThatWasDefinedButNotSent() {
        storePayout(createPayout(history.addPayouts(ACCOUNT), 2));
        assertViolation(Promise.P1, "no client sent");
    }

    @Test
    void findsContradiction() {
        cluster.contradictionCount = 1;
        assertViolation(Promise.P1, "contradict");
    }

    @Test
    void findsChangedAmount() {
        changeStoredPayout(ON_PRIMARY, "amount_minor", 1);
        assertViolation(Promise.P1, "payout differs from its request");
    }

    @Test
    void findsUnmaskedAccountNumber() {
        changeStoredPayout(
                ON_PRIMARY, "destination", history.getRequest(ON_PRIMARY).destination());
        assertViolation(Promise.P1, "payout differs from its request");
    }

    @Test
    void findsRecoveredEntryWithoutDestination() {
        changeStoredPayout(IN_GAP, "destination", null);
        assertViolation(Promise.P1, "payout differs from its request");
    }

    @Test
    void findsChangedCommit() {
        changeStoredPayout(ON_PRIMARY, "commit", new Commit(0, 2, 1));
        assertViolation(Promise.P1, "commit differs from its acknowledgement");
    }

    @Test
    void findsKeyAcknowledgedAgainAsNewPayout() {
        history.recordAcknowledgement(ON_PRIMARY, createPayout(ON_PRIMARY, 2), 20 * SECOND);
        assertViolation(Promise.P1, "different commits");
        assertViolation(Promise.API, "created twice");
    }

    @Test
    void findsStoredPayoutOnlyIfEveryAttemptWasNotCommitted() {
        int index = sendPayout(20 * SECOND);
        history.recordAttempt(index, 21 * SECOND);
        history.recordNotCommitted(index);
        storePayout(createPayout(index, 2));
        cluster.receipts.add(createReceipt(index, 22 * SECOND));
        assertThat(checkHistory().violations()).isEmpty();

        history.recordNotCommitted(index);
        assertViolation(Promise.API, "not_committed");
    }

    @Test
    void findsWrongLedgerTotals() {
        cluster.ledgerTotals = entries -> List.of(entries.getFirst(), entries.getFirst());
        assertViolation(Promise.P1, "ledger's totals differ");
    }

    @Test
    void findsWrongAccountTotals() {
        cluster.accountTotals = payouts -> Collections.nCopies(payouts.size(), payouts.getFirst());
        assertViolation(Promise.P1, "account's totals differ");
    }

    @Test
    void findsAccountListThatOmitsOrRepeatsPayout() {
        cluster.accountList = payouts -> Collections.nCopies(2, payouts.getFirst());
        assertViolation(Promise.P1, "does not list its payout");
        assertViolation(Promise.P1, "lists a payout twice");
    }

    @Test
    void findsSecondArrival() {
        cluster.receipts.add(createReceipt(IN_GAP, 18 * SECOND));
        assertViolation(Promise.P2, "arrived at the provider again");
    }

    @Test
    void findsSecondAndMissingArrivalWithReceiptsByKey() {
        HistoryChecker checker = new HistoryChecker(cluster);
        assertThat(checker.check(List.of(history), OPTIONS.withReceiptsByKey()).violations())
                .isEmpty();

        cluster.receipts.set(ON_PRIMARY, createReceipt(IN_GAP, 18 * SECOND));

        assertThat(checker.check(List.of(history), OPTIONS.withReceiptsByKey()).violations())
                .extracting(Violation::rule)
                .containsExactlyInAnyOrder(
                        "a key arrived at the provider again",
                        "a paid, declined or reconstructed payout has no receipt");
    }

    @Test
    void findsSecondArrivalOfAnotherClientsKey() {
        Receipt foreign = withField(cluster.receipts.getFirst(), "idempotency_key", "other-client");
        HistoryChecker checker = new HistoryChecker(cluster);
        cluster.receipts.add(foreign);
        assertThat(checker.check(List.of(history), OPTIONS.withExclusive(false)).violations())
                .isEmpty();

        cluster.receipts.add(foreign);
        assertThat(checker.check(List.of(history), OPTIONS.withExclusive(false)).isKept(Promise.P2))
                .isFalse();
    }

    @Test
    void acceptsAMaskedReceiptOnlyFromAProviderThatDeclaresMasking() {
        Destination masked = cluster.payouts.get(getKey(ON_PRIMARY)).destination();
        cluster.receipts.set(ON_PRIMARY, withField(cluster.receipts.get(ON_PRIMARY), "destination", masked));
        assertViolation(Promise.P1, "receipt differs from its request");

        cluster.masksAccountNumbers = true;

        assertThat(checkHistory().violations()).isEmpty();
    }

    @Test
    void findsReceiptWithOtherContent() {
        cluster.receipts.set(0, withField(cluster.receipts.getFirst(), "currency", "CHF"));
        assertViolation(Promise.P1, "receipt differs from its request");
    }

    @Test
    void findsPaidPayoutWithoutReceipt() {
        cluster.receipts.removeFirst();
        assertViolation(Promise.API, "has no receipt");
    }

    @Test
    void findsPaidPayoutWithReceiptOfAnotherBank() {
        changeStoredPayout(ON_PRIMARY, "receipt_id", "sandbox-1");
        assertViolation(Promise.API, "differs from its receipt");
    }

    @Test
    void findsPayoutThatWasPaidBeforeItsArrival() {
        observePayout(Observation.NO_SESSION, 17, 0, IN_NEW_EPOCH, 100, "paid");
        assertThat(checkHistory().violations()).isEmpty();

        observePayout(Observation.NO_SESSION, 16, 0, IN_NEW_EPOCH, 100, "paid");
        assertViolation(Promise.API, "paid or declined before the provider received it");
    }

    @Test
    void passesTokensOfOneLogForEachShard() {
        SessionToken token =
                createToken(3, 2, 21, 7).merge(createToken(3, 3, 22, 7)).merge(createToken(5, 2, 23, 8));
        history.recordToken(token.encode());
        history.recordToken(createToken(3, 2, 21, 0).encode());
        history.recordToken(SessionToken.createEmpty("cluster").encode());

        assertThat(history.getTokenEpochs()).contains(new TokenEpoch(5, 2, 23, 8));
        assertThat(checkHistory().violations()).isEmpty();
        assertThat(checkHistory().counts()).containsEntry(Tally.CHECKED_EPOCH_IDS, 3L);
    }

    @ParameterizedTest
    @ValueSource(ints = {22, Epoch.NO_ID})
    void findsEpochNumberWithTwoIds(int secondId) {
        history.recordToken(createToken(0, 2, 21, 7).encode());
        history.recordToken(createToken(0, 2, secondId, 7).encode());
        assertViolation(Promise.P3, "one epoch number with two IDs");
    }

    @Test
    void findsEpochNumberWithTwoIdsInDifferentHistories(@TempDir Path directory) throws IOException {
        History other = new History(new KeySpace(1, 1L << 32));
        other.recordToken(createToken(0, 2, 22, 7).encode());
        other.write(directory.resolve("history.bin"));
        history.recordToken(createToken(0, 2, 21, 7).encode());

        assertThat(new HistoryChecker(cluster)
                        .check(List.of(history, History.read(directory.resolve("history.bin"))), OPTIONS)
                        .violations())
                .extracting(Violation::rule)
                .containsExactly("tokens name one epoch number with two IDs");
    }

    @Test
    void findsShardWithTwoOrigins() {
        history.recordToken(createToken(0, 1, 21, 7).encode());
        history.recordToken(createToken(0, 2, 22, 8).encode());
        assertViolation(Promise.P3, "one shard with two origins");
    }

    /** The cases are not base64url, too short, of version 2, and cut inside an entry. */
    @ParameterizedTest
    @ValueSource(strings = {"?", "AwAA", "AgAAAAAAAAAAAAAAAA", "AwAAAAAAAAAAAAEAAAAA"})
    void findsMalformedToken(String token) {
        history.recordToken(token);
        assertViolation(Promise.API, "malformed session token");
    }

    @Test
    void findsPaidPayoutThatBankDeclined() {
        cluster.receipts.set(0, withField(cluster.receipts.getFirst(), "result", "declined"));
        assertViolation(Promise.API, "differs from its receipt");
    }

    @Test
    void countsUncertainPayoutWithReceiptAsUnsettled() {
        changeStoredPayout(ON_PRIMARY, "state", "uncertain");
        assertThat(checkHistory().isPassed()).isTrue();
        assertThat(checkHistory().isSettled()).isFalse();

        cluster.receipts.removeFirst();
        assertThat(checkHistory().isSettled()).isTrue();
        changeStoredPayout(ON_PRIMARY, "state", "pending");
        assertThat(checkHistory().isSettled()).isFalse();
    }

    @Test
    void findsNotFoundOnlyOutsideBudget() {
        observePayout(Observation.NO_SESSION, 12, 1990, ON_PRIMARY, Observation.ABSENT, "");
        assertThat(checkHistory().violations()).isEmpty();

        observePayout(Observation.NO_SESSION, 12, 1989, ON_PRIMARY, Observation.ABSENT, "");
        assertViolation(Promise.P3, "omits a payout acknowledged before");
    }

    @Test
    void findsAccountCountOnlyOutsideBudget() {
        observeAccount(Observation.NO_SESSION, 14, 1000, 3);
        assertThat(checkHistory().violations()).isEmpty();

        observeAccount(Observation.NO_SESSION, 14, 900, 3);
        assertViolation(Promise.P3, "omits a payout acknowledged before");
    }

    @Test
    void findsVersionOlderThanAnotherClientsReadOnlyOutsideBudget() {
        observePayout(Observation.NO_SESSION, 20, 0, ON_PRIMARY, 100, "paid");
        observePayout(Observation.NO_SESSION, 22, 5000, ON_PRIMARY, 1, "pending");
        assertThat(checkHistory().violations()).isEmpty();

        observePayout(Observation.NO_SESSION, 23, 1000, ON_PRIMARY, 1, "pending");
        assertViolation(Promise.P3, "older than one answered before");
    }

    @Test
    void findsSessionThatMissesItsOwnWrite() {
        history.recordObservation(new Observation(
                createExchange(1, 11, Observation.NO_BUDGET), Kind.WRITE, ON_PRIMARY, 1, "pending", true));
        observePayout(2, 12, Observation.NO_BUDGET, ON_PRIMARY, Observation.ABSENT, "");
        assertThat(checkHistory().violations()).isEmpty();

        observePayout(1, 12, Observation.NO_BUDGET, ON_PRIMARY, Observation.ABSENT, "");
        assertViolation(Promise.P3, "does not see its own write");
    }

    @Test
    void findsSessionThatGoesBackwards() {
        observePayout(1, 20, 60_000, ON_PRIMARY, 100, "paid");
        observePayout(1, 21, 60_000, ON_PRIMARY, 1, "pending");
        assertViolation(Promise.P3, "went backwards");
    }

    @Test
    void findsAccountThatOmitsPayoutSeenInSession() {
        observePayout(1, 20, 60_000, ON_PRIMARY, 100, "paid");
        observeAccount(1, 21, 60_000, 0);
        assertViolation(Promise.P3, "omits a payout that the session has seen");
    }

    @Test
    void findsPaidPayoutThatTurnsBack() {
        observePayout(1, 20, 0, ON_PRIMARY, 50, "paid");
        observePayout(2, 21, 0, ON_PRIMARY, 60, "pending");
        assertViolation(Promise.P3, "changed its state");
    }

    @Test
    void findsVersionThatLosesItsDestination() {
        observePayout(1, 20, 0, IN_GAP, 3, "pending");
        history.recordObservation(new Observation(createExchange(1, 21, 0), Kind.PAYOUT, IN_GAP, 3, "pending", false));
        assertViolation(Promise.P3, "two contents");
    }

    @Test
    void findsFinalVersionOlderThanRead() {
        observePayout(1, 20, 0, ON_PRIMARY, 101, "paid");
        assertViolation(Promise.P3, "final state is older");
    }

    @Test
    void findsOldEpochAcknowledgementAfterNewEpochAcknowledged() {
        int index = sendPayout(14 * SECOND + 20_000);
        history.recordAcknowledgement(index, createPayout(index, 1), 15 * SECOND);
        assertViolation(Promise.P4, "old epoch acknowledged");
    }

    @Test
    void findsOldEpochAcknowledgementOnlyIfSentAfterLedgerWasSeen() {
        history.recordPromotion(0, 2, 13 * SECOND + 5000);
        assertThat(checkHistory().violations()).isEmpty();

        history.recordPromotion(0, 2, 13 * SECOND - 5000);
        assertViolation(Promise.P4, "old epoch acknowledged");
    }

    @Test
    void findsNewEpochArrivalBeforeSignOffDespiteDeliveryFault() {
        history.recordDeliveryFault(0, 20 * SECOND);
        cluster.receipts.set(IN_NEW_EPOCH, createReceipt(IN_NEW_EPOCH, 15 * SECOND));
        assertViolation(Promise.P4, "arrived before the sign-off");
    }

    @Test
    void findsFencedArrivalOnlyIfItCannotHaveBeenInFlight() {
        cluster.receipts.set(IN_GAP, createReceipt(IN_GAP, cluster.promotedMicros + 100_000));
        assertThat(checkHistory().violations()).isEmpty();
        assertThat(checkHistory().getCount(Tally.IN_FLIGHT_ARRIVALS)).isEqualTo(1);

        cluster.receipts.set(IN_GAP, createReceipt(IN_GAP, 15 * SECOND));
        history.recordDeliveryFault(14 * SECOND + SECOND / 2, 15 * SECOND);
        assertViolation(Promise.P4, "sent between the promotion and the sign-off");

        history.recordDeliveryFault(13 * SECOND, 15 * SECOND);
        assertThat(checkHistory().violations()).isEmpty();
    }

    @Test
    void givesSameVerdictForHistoryReadFromFile(@TempDir Path directory) throws IOException {
        observePayout(Observation.NO_SESSION, 12, 0, ON_PRIMARY, Observation.ABSENT, "");
        history.recordPromotion(0, 2, 0);
        history.recordViolation(Promise.API, "rule", "evidence");
        history.write(directory.resolve("history.bin"));

        Verdict verdict =
                new HistoryChecker(cluster).check(List.of(History.read(directory.resolve("history.bin"))), OPTIONS);

        assertThat(verdict.violations()).hasSize(3);
        assertThat(verdict).isEqualTo(checkHistory());
    }

    @Test
    void checksHistoriesWithDifferentOffsetsTogether() {
        History other = new History(new KeySpace(1, 1L << 32));
        other.recordAttempt(other.addPayouts(ACCOUNT), SECOND);
        Request request = other.getRequest(0);
        storePayout(createPayout(request, new Commit(0, 2, 7)));
        cluster.receipts.add(createReceipt(request, 20 * SECOND));

        assertViolation(Promise.P1, "no client sent");
        assertThat(new HistoryChecker(cluster)
                        .check(List.of(history, other), OPTIONS)
                        .violations())
                .isEmpty();
    }

    private Verdict checkHistory() {
        return new HistoryChecker(cluster).check(List.of(history), OPTIONS);
    }

    private void assertViolation(Promise promise, String rule) {
        Verdict verdict = checkHistory();
        assertThat(verdict.violations().stream()
                        .filter(violation -> violation.promise() == promise)
                        .map(Violation::rule))
                .anyMatch(actual -> actual.contains(rule));
        assertThat(verdict.isPassed()).isFalse();
    }

    private static SessionToken createToken(int shard, long epoch, int epochId, int origin) {
        return SessionToken.createEmpty("cluster").advance(shard, new Epoch(epoch, epochId), 1000, origin);
    }

    private int sendPayout(long sentMicros) {
        int index = history.addPayouts(ACCOUNT);
        history.recordAttempt(index, sentMicros);
        return index;
    }

    private String getKey(int index) {
        return history.getKeySpace().formatKey(index);
    }

    private void storePayout(Payout payout) {
        cluster.payouts.put(payout.idempotencyKey(), payout);
    }

    private void changeStoredPayout(int index, String field, Object value) {
        storePayout(withField(cluster.payouts.get(getKey(index)), field, value));
    }

    private void observePayout(long session, int sentSecond, long budgetMs, int index, long version, String state) {
        history.recordObservation(new Observation(
                createExchange(session, sentSecond, budgetMs),
                Kind.PAYOUT,
                index,
                version,
                state,
                version != Observation.ABSENT));
    }

    private void observeAccount(long session, int sentSecond, long budgetMs, long payoutCount) {
        history.recordObservation(Observation.fromAccount(
                createExchange(session, sentSecond, budgetMs), Kind.ACCOUNT, ACCOUNT, payoutCount));
    }

    private static Exchange createExchange(long session, int sentSecond, long budgetMs) {
        return new Exchange(session, sentSecond * SECOND, sentSecond * SECOND + 1000, budgetMs, "node-0-2");
    }

    private Payout createPayout(int index, long epoch) {
        return createPayout(history.getRequest(index), new Commit(0, epoch, index + 1L));
    }

    private static Payout createPayout(Request request, Commit commit) {
        Destination destination = request.destination();
        return new Payout(
                request.idempotencyKey(),
                request.accountId(),
                request.amountMinor(),
                request.currency(),
                new Destination(
                        destination.routingNumber(),
                        "****" + destination.accountNumber().substring(8),
                        destination.holderName()),
                request.reference(),
                "paid",
                100,
                "r-" + request.idempotencyKey(),
                "",
                "",
                commit,
                "primary",
                null,
                false,
                null);
    }

    private static Payout moveToLedger(Payout payout) {
        return withField(
                withField(payout, "location", "gap_ledger"),
                "gap",
                new Gap(List.of(FakeCluster.LEDGER_ID), "recovered"));
    }

    private Receipt createReceipt(int index, long receivedMicros) {
        return createReceipt(history.getRequest(index), receivedMicros);
    }

    private static Receipt createReceipt(Request request, long receivedMicros) {
        return new Receipt(
                request.idempotencyKey(),
                request.accountId(),
                request.amountMinor(),
                request.currency(),
                request.destination(),
                request.reference(),
                "r-" + request.idempotencyKey(),
                "paid",
                FakeCluster.formatTime(receivedMicros));
    }

    private static <T> T withField(T record, String field, Object value) {
        ObjectNode tree = ApiModel.JSON.valueToTree(record);
        tree.set(field, ApiModel.JSON.valueToTree(value));
        return ApiModel.JSON.convertValue(tree, ApiModel.JSON.constructType(record.getClass()));
    }
}
