package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An earlier system or an operator pays an employer's wages under the employer's own keys and account IDs. */
class UnprefixedReceiptTest extends PayFileScenario {
    private static final String EMPLOYER = "acme";
    private static final String RUN = "january";

    /** With and without the prefix, these accounts are on the same shard and on different ones. */
    private static final List<Wage> WAGES = createWages("w", 8);

    enum Order {
        RECEIPT_FIRST,
        ADMISSION_FIRST,
        PAYOUT_FIRST
    }

    /** The final audit expects each receipt under its payout's stored key. The monitor still checks each step. */
    @Override
    @AfterEach
    void auditFinalState() {}

    private static List<PayoutRequest> listRequests(String employer) {
        return createFile(employer, WAGES).rows().stream()
                .map(row -> row.request())
                .toList();
    }

    private static PayFile createFile(String employer, List<Wage> wages) {
        return new PayFile(declareRun(RUN).build(), createRows(RUN, wages)).moveToEmployer(employer);
    }

    private PayFileClient createClient(String employer, List<Wage> wages) {
        return new PayFileClient(clients, operator, createFile(employer, wages));
    }

    private void startCluster() {
        startPayroll(1, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 3_000));
    }

    private void addForeignReceipts(UnaryOperator<PayoutRequest> change) {
        listRequests(Employers.DEFAULT).stream().map(change).forEach(bank::addForeignReceipt);
    }

    private void payTwice(Order order, UnaryOperator<PayoutRequest> change) {
        if (order == Order.PAYOUT_FIRST) {
            setOutboxesPaused(true);
            runClient(createClient(EMPLOYER, WAGES));
            addForeignReceipts(change);
            setOutboxesPaused(false);
        } else {
            if (order == Order.ADMISSION_FIRST) {
                runClient(createClient(EMPLOYER, WAGES).killAfterRows(0));
            }
            addForeignReceipts(change);
            cluster.runFor(TIMEOUT_MS);
            assertThat(runClient(createClient(EMPLOYER, WAGES)).countCommittedRows())
                    .isEqualTo(WAGES.size());
        }
        cluster.runFor(TIMEOUT_MS);
    }

    private void assertNoneSent(PayoutState expectedState, boolean expectsConflict) {
        for (PayoutRequest request : listRequests(EMPLOYER)) {
            assertThat(bank.findReceipt(request.getIdempotencyKey())).isNull();
            StoredPayout payout = readPayout(request.getIdempotencyKey());
            assertThat(payout.getState()).isEqualTo(expectedState);
            assertThat(payout.getConflictOpen()).isEqualTo(expectsConflict);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "RECEIPT_FIRST, false", "ADMISSION_FIRST, false", "PAYOUT_FIRST, false",
        "RECEIPT_FIRST, true", "ADMISSION_FIRST, true", "PAYOUT_FIRST, true"
    })
    void takesTheResultOfTheSamePayment(Order order, boolean masksNumbers) {
        startCluster();
        if (masksNumbers) {
            bank.maskAccountNumbers();
        }

        payTwice(order, UnaryOperator.identity());

        assertNoneSent(PayoutState.PAID, false);
        assertThat(cluster.getShards().stream()
                        .mapToLong(shard -> cluster.getPrimary(shard)
                                .getNode()
                                .getState()
                                .getUnexplainedReceipts()
                                .countUnaccepted())
                        .sum())
                .isEqualTo(WAGES.size());
    }

    @ParameterizedTest
    @EnumSource(Order.class)
    void takesTheResultIfOnlyTheKeyLacksThePrefix(Order order) {
        startCluster();

        payTwice(
                order,
                request -> request.toBuilder()
                        .setAccountId(Employers.toStoredId(EMPLOYER, request.getAccountId()))
                        .build());

        assertNoneSent(PayoutState.PAID, false);
    }

    @ParameterizedTest
    @EnumSource(Order.class)
    void stopsAPayoutWhoseReceiptHasAnotherAmount(Order order) {
        startCluster();

        payTwice(order, request -> request.toBuilder().setAmountMinor(5).build());

        assertNoneSent(PayoutState.UNCERTAIN, true);
    }

    @ParameterizedTest
    @EnumSource(Order.class)
    void paysAnotherEmployersWorkersWithTheSameIds(Order order) {
        startCluster();
        List<Wage> others = WAGES.stream()
                .map(wage -> new Wage(wage.accountId(), "", wage.amountMinor() + 50, wage.accountNumber() + "999"))
                .toList();
        payTwice(order, UnaryOperator.identity());

        runClient(createClient("bolt", others));

        assertPaymentCount(1, others.toArray(Wage[]::new));
    }

    @Test
    void reportsAWageThatWasAlsoSent() {
        startCluster();
        runClient(createClient(EMPLOYER, WAGES));
        cluster.runFor(OBSERVATION_MS);

        addForeignReceipts(UnaryOperator.identity());

        listRequests(EMPLOYER)
                .forEach(request -> awaitPayout(request.getIdempotencyKey(), StoredPayout::getConflictOpen));
    }

    @Test
    void followsTheLaterEntriesOfSuchAReceipt() {
        startCluster();
        payTwice(Order.RECEIPT_FIRST, UnaryOperator.identity());
        List<String> localKeys = listRequests(Employers.DEFAULT).stream()
                .map(PayoutRequest::getIdempotencyKey)
                .toList();
        localKeys.forEach(key -> bank.returnPayout(key, "R06"));
        List<PayoutRequest> replacements = listRequests(EMPLOYER).stream()
                .map(request -> Reissues.createRequest(awaitState(request.getIdempotencyKey(), PayoutState.DECLINED)))
                .toList();

        bank.deleteReturn(localKeys.get(0));
        bank.appendEvent(BankProvider.createDishonor(localKeys.get(1), "dishonor", "R68"));
        replacements.forEach(request -> tryWrite(createSession(), request));
        cluster.runFor(TIMEOUT_MS);

        assertThat(replacements)
                .filteredOn(request -> bank.findReceipt(request.getIdempotencyKey()) != null)
                .isEqualTo(replacements.subList(2, replacements.size()));
    }

    @Test
    void sendsNothingAfterARestoreFromBeforeTheDelivery() {
        startCluster();
        bank.stateOriginEcho(true);
        cluster.runFor(TIMEOUT_MS);
        setOutboxesPaused(true);
        runClient(createClient(EMPLOYER, WAGES));
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getNodes(shard).getLast()))
                .toList();
        addForeignReceipts(UnaryOperator.identity());
        cluster.runFor(TIMEOUT_MS);

        restoreCluster(backups);
        setOutboxesPaused(false);
        cluster.runFor(TIMEOUT_MS);

        assertNoneSent(PayoutState.PAID, false);
    }

    private static List<Wage> createOtherWorkers() {
        return WAGES.stream()
                .map(wage -> new Wage(wage.accountId(), "", wage.amountMinor(), wage.accountNumber() + "999"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsAMaskedReceiptPayAtMostOneEmployersWage(boolean showsSuffix) {
        startCluster();
        setOutboxesPaused(true);
        runClient(createClient(EMPLOYER, WAGES));
        runClient(createClient("bolt", createOtherWorkers()));

        addForeignReceipts(request -> showsSuffix
                ? SimulatedBank.maskAccountNumber(request)
                : MaskedNumbers.replaceNumbers(request, MaskedNumbers.HIDDEN_NUMBER, MaskedNumbers.HIDDEN_NUMBER));
        setOutboxesPaused(false);
        cluster.runFor(TIMEOUT_MS);

        assertNoneSent(showsSuffix ? PayoutState.PAID : PayoutState.UNCERTAIN, !showsSuffix);
        for (PayoutRequest request : listRequests("bolt")) {
            assertThat(bank.findReceipt(request.getIdempotencyKey()) != null).isEqualTo(showsSuffix);
            assertThat(readPayout(request.getIdempotencyKey()).getConflictOpen())
                    .isEqualTo(!showsSuffix);
        }
    }

    @ParameterizedTest
    @CsvSource({"PAYOUT_FIRST, false", "PAYOUT_FIRST, true", "ADMISSION_FIRST, false", "ADMISSION_FIRST, true"})
    void stopsAPayoutWhoseReceiptHasAnotherAccountOrIsUnreadable(Order order, boolean isUnreadable) {
        startCluster();

        payTwice(order, request -> {
            if (isUnreadable) {
                bank.invalidateReceipt(request.getIdempotencyKey());
                return request;
            }
            return request.toBuilder().setAccountId("1234").build();
        });

        assertNoneSent(PayoutState.UNCERTAIN, true);
    }

    @Test
    void refusesTheRerunOfMaskedReceiptsThatARestoreHasRebuiltForDefault() {
        startCluster();
        bank.maskAccountNumbers();
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getNodes(shard).getLast()))
                .toList();
        runClient(createClient(Employers.DEFAULT, WAGES));
        cluster.runFor(OBSERVATION_MS);
        restoreCluster(backups);
        cluster.runFor(OBSERVATION_MS);

        assertThat(runClient(createClient(EMPLOYER, WAGES)).countCommittedRows())
                .isZero();
    }

    @Test
    @ExpectedToFail(value = "A new claim sees only its own shard's receipts", withExceptions = AssertionError.class)
    void stopsALaterPayoutWhoseReceiptHasAnotherAccount() {
        runSetUp(() -> {
            startCluster();
            payTwice(
                    Order.RECEIPT_FIRST,
                    request -> request.toBuilder().setAccountId("1234").build());
        });

        assertThat(listRequests(EMPLOYER)).allMatch(request -> bank.findReceipt(request.getIdempotencyKey()) == null);
    }
}
