package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.Approver.Review;
import dev.payoutdb.simulation.workload.PayFileClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Thresholds, approvals and amendments, for an employer that may pay 4,000 dollars a day without an approval. */
class ApprovalTest extends HoldScenario {
    private static final String EMPLOYER = "acme";
    private static final String RUN = Employers.toStoredId(EMPLOYER, "january");
    private static final EmployerSettings SETTINGS = EmployerSettings.newBuilder()
            .setApprovalThresholds(
                    EmployerSettings.ApprovalThresholds.newBuilder().putAmountsByCurrency("USD", 400_000))
            .build();
    private static final Wage DAN = createWage("dan", 250_000, "5550201");
    private static final Wage EVE = createWage("eve", 240_000, "5550202");
    private static final Wage FAY = createWage("fay", 100, "5550203");

    private static Wage createWage(String name, long amountMinor, String accountNumber) {
        return new Wage(Employers.toStoredId(EMPLOYER, name), "", amountMinor, accountNumber);
    }

    @Override
    PayFileClient createClient(List<PayoutSubmission> rows) {
        return super.createClient(rows).setEmployerSettings(SETTINGS);
    }

    private void startEmployer(long seed) {
        startPayroll(seed);

        assertThat(this.<PayFileReply>awaitResult(onReply -> approver.addEmployer(EMPLOYER, SETTINGS, onReply))
                        .getEmployersList())
                .hasSize(1);
    }

    private static List<PayoutSubmission> createEmployerRows(String payRunId, Wage... wages) {
        return Stream.of(wages)
                .map(wage -> wage.createRow(payRunId, payRunId + ":" + Employers.toLocalId(wage.accountId())))
                .toList();
    }

    private static List<PayoutSubmission> createAmendment(Wage wage, String keySuffix) {
        PayoutSubmission original = createEmployerRows(RUN, wage).getFirst();
        return List.of(changeRequest(
                original,
                request -> request.setReplaces(request.getIdempotencyKey())
                        .setIdempotencyKey(request.getIdempotencyKey() + keySuffix)
                        .setAmountMinor(request.getAmountMinor() + 7)));
    }

    @SeededTest
    void sendsARunAboveTheThresholdOnlyAfterASecondPersonHasApprovedIt(long seed) {
        startEmployer(seed);
        payRows(createEmployerRows(RUN, DAN, EVE));
        Review review = reviewRun(RUN);

        assertThat(approveRun(review, "clerk").getError().getMessage()).contains("another one must approve");
        assertPaymentCount(0, DAN, EVE);

        assertThat(review.rows()).extracting(WageClaim::getAccountNumberSuffix).containsExactly("0201", "0202");
        assertThat(approveRun(review, Approver.NAME).getHolds(0).getState()).isEqualTo(RunHoldView.State.RELEASED);
        assertThat(approveRun(review, Approver.NAME).hasError())
                .as("the repetition fails")
                .isFalse();
        assertPaymentCount(1, DAN, EVE);
    }

    @Test
    void refusesAnUploadFromAnotherCredentialThanTheCreator() {
        startEmployer(1);

        PayFileClient client = createClient(createEmployerRows(RUN, DAN, EVE)).setCredential(Approver.NAME);

        PayFileClient.Outcome outcome =
                awaitResult(onComplete -> client.uploadFile(() -> fail("The upload was accepted"), onComplete));

        assertThat(outcome.reply().getError().getMessage()).contains("Only the credential that declared");
    }

    @Test
    void refusesASealFromAnotherCredentialThanTheCreator() {
        startEmployer(1);
        PayFileClient client = createClient(createEmployerRows(RUN, DAN, EVE));

        PayFileClient.Outcome outcome = awaitResult(onComplete ->
                client.uploadFile(() -> client.setCredential(Approver.NAME).sealAndSubmit(onComplete), onComplete));

        assertThat(outcome.reply().getError().getMessage()).contains("Only the credential that declared");
        assertThat(this.<PayFileClient.Outcome>awaitResult(client.setCredential("clerk")::sealAndSubmit)
                        .isAdmitted())
                .isTrue();
    }

    @Test
    void addsUpTheRunsOf24HoursByTheWitnessesClocks() {
        startEmployer(1);
        payRows(createEmployerRows(RUN + "-a", DAN));
        stepNodeClocks(2 * DAY_MS);
        payRows(createEmployerRows(RUN + "-b", EVE));
        assertPaymentCount(1, DAN);
        assertPaymentCount(0, EVE);

        advanceAllClocks(2 * DAY_MS);
        Wage later = createWage("gus", 390_000, "5550204");
        payRows(createEmployerRows(RUN + "-c", later));

        assertPaymentCount(1, later);
        assertPaymentCount(0, EVE);
    }

    @Test
    void holdsACurrencyWithoutAThreshold() {
        startEmployer(1);

        payRows(List.of(changeRequest(createEmployerRows(RUN, FAY).getFirst(), request -> request.setCurrency("CAD"))));

        assertPaymentCount(0, FAY);
    }

    @Test
    void refusesAPayoutWithoutARun() {
        startEmployer(1);

        assertError(
                tryWrite(
                        createSession(), createEmployerRows(RUN, FAY).getFirst().request()),
                ErrorCode.INVALID_REQUEST);
    }

    @SeededTest
    void voidsAReviewAndAnApprovalWhenRowsAreAdded(long seed) {
        startEmployer(seed);
        PaySchedule schedule = createSchedule(DAY_MS);
        List<PayoutSubmission> rows = createEmployerRows(RUN, DAN, EVE, FAY).stream()
                .map(row -> changeRequest(row, request -> request.setSchedule(schedule)))
                .toList();
        payRows(rows.subList(0, 2));
        Review review = reviewRun(RUN);
        approveRun(RUN);

        payRows(rows);

        assertThat(approveRun(review, Approver.NAME).getError().getMessage()).contains("digest");
        advanceAllClocks(DAY_MS);
        assertPaymentCount(0, DAN, EVE, FAY);
        assertThat(reviewRun(RUN).rows())
                .extracting(WageClaim::getAccountId)
                .containsExactlyInAnyOrder(DAN.accountId(), EVE.accountId(), FAY.accountId());
        approveRun(RUN);
        assertPaymentCount(1, DAN, EVE, FAY);
    }

    /** The rerun's file has no new row, and so no hold of its own. */
    @Test
    void holdsTheRowsThatADeclaredRerunHasAgain() {
        startEmployer(1);
        List<PayoutSubmission> rows = createEmployerRows(RUN, DAN, EVE);
        PacketFilter writes = network.dropPackets(packet -> packet.envelope().hasWriteRequest());
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().submitFileRows(rows, false, onResults));
        writes.remove();

        payRows(rows);

        assertPaymentCount(0, DAN, EVE);
    }

    @Test
    void holdsRowsThatAreAddedAfterTheRelease() {
        startEmployer(1);
        payRows(createEmployerRows(RUN, DAN, EVE));
        approveRun(RUN);
        Wage added = createWage("gus", 500_000, "5550204");
        PacketFilter queries = network.dropPackets(packet -> packet.envelope().hasWageQuery()
                && !packet.envelope().getWageQuery().hasRequest());

        payRows(createEmployerRows(RUN, added));
        queries.remove();

        assertPaymentCount(1, DAN, EVE);
        assertPaymentCount(0, added);
        assertThat(reviewRun(RUN).rows()).extracting(WageClaim::getAccountId).containsExactly(added.accountId());
    }

    @SeededTest
    void paysAnAmendmentInPlaceOfItsOriginal(long seed) {
        startEmployer(seed);
        payRows(createEmployerRows(RUN, DAN, EVE));

        payRows(createAmendment(DAN, "-v2"));

        assertFindings(runClient(createClient(createAmendment(DAN, "-v3"))), Kind.TOO_LATE);
        assertThat(reviewRun(RUN).rows())
                .extracting(WageClaim::getAmountMinor)
                .containsExactlyInAnyOrder(250_007L, 240_000L);
        approveRun(RUN);
        assertPaymentCount(1, DAN, EVE);
        assertThat(bank.findReceipt(RUN + ":dan-v2")).isNotNull();
    }

    @SeededTest
    void paysTheReviewedOriginalOfAnAmendmentWhoseClientWasKilled(long seed) {
        startEmployer(seed);
        payRows(createEmployerRows(RUN, DAN, EVE));
        runClient(createClient(createAmendment(DAN, "-v2")).killAfterRows(0));
        assertThat(reviewRun(RUN).rows())
                .extracting(WageClaim::getAmountMinor)
                .containsExactlyInAnyOrder(250_000L, 250_007L, 240_000L);

        approveRun(RUN);

        assertPaymentCount(1, DAN, EVE);
        assertThat(runClient(createClient(createAmendment(DAN, "-v2"))).countCommittedRows())
                .isZero();
        assertPaymentCount(1, DAN);
        assertThat(bank.findReceipt(RUN + ":dan")).isNotNull();
    }

    @Test
    void paysOnlyAnAmendmentThatIsRepeatedAfterItsOriginal() {
        startEmployer(1);
        payRows(createEmployerRows(RUN, EVE, createWage("gus", 200_000, "5550204")));
        assertThat(runClient(createClient(createAmendment(DAN, "-v2"))).countCommittedRows())
                .isZero();
        payRows(createEmployerRows(RUN, DAN));

        assertThat(runClient(createClient(createAmendment(DAN, "-v2"))).countCommittedRows())
                .isEqualTo(1);
        approveRun(RUN);

        assertPaymentCount(1, DAN);
        assertThat(bank.findReceipt(RUN + ":dan")).isNull();
    }

    @Test
    void refusesAnAmendmentThatOvertakesItsOriginal() {
        startEmployer(1);
        payRows(createEmployerRows(RUN, EVE, createWage("gus", 200_000, "5550204")));
        PayFileClient.Outcome early = runClient(createClient(createAmendment(DAN, "-v2")));
        assertThat(early.reply().getError().getField()).isEqualTo("replaces");
        assertThat(reviewRun(RUN).rows()).hasSize(2);
        payRows(createEmployerRows(RUN, DAN));
        approveRun(RUN);

        assertPaymentCount(1, DAN);
        assertThat(bank.findReceipt(RUN + ":dan")).isNotNull();
    }

    @Test
    void keepsTheOriginalOfAnAmendmentWithAUsedKey() {
        startEmployer(1);
        String usedKey = RUN + ":dan-v2";
        payRows(List.of(
                createWage("dan", 50, "5550201").createRow(Employers.toStoredId(EMPLOYER, "december"), usedKey)));
        assertThat(runClient(createClient(declareRun(RUN, 1, 31, RunType.REGULAR), createEmployerRows(RUN, DAN, EVE))
                                .setEmployerSettings(SETTINGS))
                        .countCommittedRows())
                .isEqualTo(2);
        this.<Object>awaitResult(
                onResults -> createSession().submitFileRows(createAmendment(DAN, "-v2"), false, onResults::accept));

        approveRun(RUN);

        assertPaymentCount(1, EVE);
        assertThat(bank.findReceipt(RUN + ":dan")).isNotNull();
    }

    @Test
    void refusesTheKeysOfAHeldRunInAnotherRun() {
        startEmployer(1);
        runClient(createClient(createEmployerRows(RUN, DAN, EVE)).killAfterRows(0));

        assertFindings(
                runClient(createClient(List.of(DAN.createRow(Employers.toStoredId(EMPLOYER, "other"), RUN + ":dan")))),
                Kind.REPEATED_WAGE);

        assertPaymentCount(0, DAN);
    }

    @Test
    void keepsAnUnsubmittedOriginalOfARefusedAmendment() {
        startEmployer(1);
        runClient(createClient(createEmployerRows(RUN, DAN, EVE)).killAfterRows(0));
        assertThat(runClient(createClient(createAmendment(DAN, "-v2"))).countCommittedRows())
                .isZero();
        payRows(createEmployerRows(RUN, DAN, EVE));

        approveRun(RUN);

        assertPaymentCount(1, DAN, EVE);
    }

    @Test
    void refusesAnAmendmentAfterTheRelease() {
        startEmployer(1);
        payRows(createEmployerRows(RUN, DAN, EVE));
        approveRun(RUN);
        assertPaymentCount(1, DAN);

        assertThat(runClient(createClient(createAmendment(DAN, "-v2"))).countCommittedRows())
                .isZero();

        assertPaymentCount(1, DAN);
    }

    @Test
    void keepsAnEditedRowOutOfTheReviewAndTheTotals() {
        startEmployer(1);
        payRows(createEmployerRows(RUN, DAN, EVE));
        Review review = reviewRun(RUN);

        PayFileClient.Outcome edited = runClient(createClient(createEmployerRows(RUN, DAN.withAmount(9), EVE)));

        assertThat(edited.reply().getError().getField()).isEqualTo("idempotency_key");
        StoredRunHold hold = approveRun(review, Approver.NAME).getHolds(0).getHold();
        assertThat(hold.getRowCount()).isEqualTo(2);
        assertThat(hold.getAmountsByCurrencyOrThrow("USD")).isEqualTo(490_000);
        assertPaymentCount(1, DAN, EVE);
    }

    @SeededTest
    void countsThePayoutsOfLostFilesTowardTheThreshold(long seed) {
        startEmployer(seed);
        List<ShardBackup> backups = createBackups();
        payRows(createEmployerRows(RUN + "-a", DAN));
        assertPaymentCount(1, DAN);

        restoreCluster(backups);
        payRows(createEmployerRows(RUN + "-b", EVE));
        payRows(createEmployerRows(RUN + "-c", FAY));

        assertPaymentCount(0, EVE);
        assertPaymentCount(1, FAY);
    }

    private void setDefaultSettings(EmployerSettings settings, int expectedVersion) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setPayFile(PayFileRequest.newBuilder()
                        .setEmployer(Employers.DEFAULT)
                        .setPutEmployer(PayFileRequest.EmployerUpdate.newBuilder()
                                .setSettings(settings)
                                .setExpectedVersion(expectedVersion)));
        assertThat(this.<Result<AdminReply>>awaitResult(
                        onResult -> operator.sendToPrimary(HOME_SHARD, request, onResult)))
                .isInstanceOf(Result.Success.class);
    }

    /** The final audit pays without a run. */
    private void removeDefaultThreshold() {
        setDefaultSettings(EmployerSettings.getDefaultInstance(), 1);
    }

    private Result<WrittenPayout> writeWithoutRun(Wage wage) {
        return tryWrite(
                createSession(), wage.createRow("", wage.deriveKey("single")).request());
    }

    @SeededTest
    void appliesTheThresholdOfTheEmployerDefaultOnEveryShard(long seed) {
        startPayroll(seed);
        setDefaultSettings(SETTINGS, 0);

        assertError(writeWithoutRun(ANN), ErrorCode.INVALID_REQUEST);
        assertError(writeWithoutRun(BOB), ErrorCode.INVALID_REQUEST);
        payRows(createRows("january", List.of(ANN, CYD)));
        assertPaymentCount(0, ANN, BOB, CYD);

        approveRun("january");
        removeDefaultThreshold();
        writeWithoutRun(BOB);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @SeededTest
    void readsTheThresholdOfTheEmployerDefaultAgainAfterALoss(long seed) {
        startLosingRecords(seed, OTHER_SHARD);
        setDefaultSettings(SETTINGS, 0);

        recoverShard(OTHER_SHARD);

        assertError(writeWithoutRun(BOB), ErrorCode.INVALID_REQUEST);
        removeDefaultThreshold();
    }

    @SeededTest
    void announcesTheThresholdOfTheEmployerDefaultAgainAfterAFailover(long seed) {
        startPayroll(seed);
        PacketFilter queries = network.dropPackets(packet -> packet.envelope().hasWageQuery());
        approver.addEmployer(Employers.DEFAULT, SETTINGS, _ -> {});
        cluster.runFor(1_000);
        // A repetition of the update would announce it too.
        PacketFilter updates = network.dropPackets(
                packet -> packet.envelope().getAdminRequest().hasPayFile());
        cluster.getPrimary(HOME_SHARD).crash();
        queries.remove();
        cluster.runFor(OBSERVATION_MS);

        assertError(writeWithoutRun(BOB), ErrorCode.INVALID_REQUEST);
        updates.remove();
        removeDefaultThreshold();
    }
}
