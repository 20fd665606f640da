package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A dry run, a seal and the submission judge a row alike, and a file that is not admitted leaves nothing behind. */
class PayableFileTest extends HoldScenario {
    private PayFileClient createClient(
            String employer, PayFileDeclaration.Builder declaration, List<PayoutSubmission> rows) {
        PayFile file = new PayFile(declaration.build(), rows);
        return new PayFileClient(
                clients, operator, employer.equals(Employers.DEFAULT) ? file : file.moveToEmployer(employer));
    }

    private void assertFileIsRefused(
            String employer,
            PayFileDeclaration.Builder declaration,
            List<PayoutSubmission> rows,
            String... expectedTexts) {
        for (PayFileClient client : List.of(
                createClient(employer, declaration, rows).setDryRun(), createClient(employer, declaration, rows))) {
            Outcome outcome = runClient(client);
            assertThat(outcome.reply().getError().getMessage())
                    .as("error of %s", outcome)
                    .contains(expectedTexts);
        }
    }

    private void assertFileIsPaid(
            String employer, PayFileDeclaration.Builder declaration, List<PayoutSubmission> rows) {
        Outcome outcome = runClient(createClient(employer, declaration, rows));
        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isEqualTo(rows.size());
    }

    @Test
    void refusesAFileWithARowThatBreaksARuleForNewPayouts() {
        startPayroll(1);

        assertFileIsRefused(
                Employers.DEFAULT,
                declareRun("january"),
                List.of(ANN.createRow("january", "ann"), mistypeRoutingNumber(BOB.createRow("january", "bob"))),
                "key bob",
                "routing_number");

        assertPaymentCount(0, ANN, BOB);
    }

    @Test
    void refusesAFileWithAMistypedReplacement() {
        startPayroll(1);

        assertFileIsRefused(
                Employers.DEFAULT,
                declareRun("january"),
                List.of(
                        ANN.createRow("january", "ann"),
                        BOB.createRow("january", "bob").withReplaces("absent")),
                "bob cannot replace absent");

        assertPaymentCount(0, ANN, BOB);
    }

    private String payAndReturn(String payRunId, Wage wage) {
        pay(declareRun(payRunId), wage);
        returnPayout(wage.deriveKey(payRunId));
        return wage.deriveKey(payRunId);
    }

    private void returnPayout(String key) {
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R01");
        awaitState(key, PayoutState.DECLINED);
    }

    @Test
    void refusesACorrectionThatReplacesAnEarlierPayoutOfTheChain() {
        startPayroll(1);
        String returnedKey = payAndReturn("january", BOB);
        PaySchedule schedule = createSchedule(DAY_MS);
        payRows(List.of(changeRequest(
                BOB.createRow("february", "carried"),
                request -> request.setSchedule(schedule).setReplaces(returnedKey))));
        cancelRun("february");
        PayoutSubmission row = BOB.createRow("february-2", "corrected");

        assertFileIsRefused(
                Employers.DEFAULT,
                declareCorrection("february-2", "february"),
                List.of(row.withReplaces(returnedKey)),
                "corrected",
                "replaced_by=carried");

        assertFileIsPaid(
                Employers.DEFAULT, declareCorrection("february-2", "february"), List.of(row.withReplaces("carried")));
        assertPaymentCount(1, BOB);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesACorrectionWithTheKeyOfAStoppedPayout(int addedAmountMinor) {
        startPayroll(1);
        setOutboxesPaused(true);
        pay(declareRun("january"), BOB);
        cancelRun("january");
        setOutboxesPaused(false);

        assertFileIsRefused(
                Employers.DEFAULT,
                declareCorrection("january-2", "january"),
                List.of(BOB.withAmount(BOB.amountMinor() + addedAmountMinor)
                        .createRow("january-2", BOB.deriveKey("january"))),
                BOB.deriveKey("january"),
                "new key");

        pay(declareCorrection("january-2", "january"), BOB);
        assertPaymentCount(1, BOB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnUnsubmittedHeldRowWithOtherBankNumbers(boolean isReleased) {
        startPayroll(1);
        List<PayoutSubmission> rows =
                createRows("friday", createSchedule(20_000), List.of(BOB.withAccountNumber("000123456")));
        runClient(createClient(rows).killAfterRows(0));
        approveRun("friday");
        cluster.runFor(isReleased ? 25_000 : 0);

        for (PayoutSubmission changed : List.of(
                changeRequest(
                        rows.getFirst(),
                        request -> request.setDestination(
                                request.getDestination().toBuilder().setAccountNumber("123456"))),
                changeRequest(
                        rows.getFirst(),
                        request -> request.setDestination(
                                request.getDestination().toBuilder().setAccountType("savings"))))) {
            assertFileIsRefused(Employers.DEFAULT, declareRun("friday"), List.of(changed), BOB.deriveKey("friday"));
            assertError(
                    this.<List<Result<WrittenPayout>>>awaitResult(
                                    onResults -> createSession().submitFileRows(List.of(changed), false, onResults))
                            .getFirst(),
                    ErrorCode.PRECONDITION_FAILED);
        }

        payRows(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bolt", Employers.DEFAULT})
    void keepsNoClaimOfAFileWithAnotherEmployersRow(String wrongEmployer) {
        startPayroll(1);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(DAY_MS), List.of(ANN, BOB, CYD));
        assertFileIsPaid("acme", declareRun("friday"), rows.subList(0, 1));

        assertFileIsRefused(wrongEmployer, declareRun("friday"), rows, ANN.deriveKey("friday"), "another employer");

        assertFileIsPaid("acme", declareRun("friday").setAddRows(true), rows);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimsNoOriginalOfACorrectionThatIsNotAdmitted(boolean isDryRun) {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");

        // Cyd's row corrects nothing, which is a finding.
        assertThat(runClient(
                                isDryRun
                                        ? createClient(declareCorrection("january-2", "january"), BOB)
                                                .setDryRun()
                                        : createClient(declareCorrection("january-2", "january"), BOB, CYD))
                        .isAdmitted())
                .isFalse();

        assertFileIsPaid("acme", declareRun("january"), createRows("january", List.of(BOB)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheRetryOfARequestWhoseWageALaterFileHasPaid(boolean isEarlyReplacement) {
        startPayroll(1);
        PayoutSubmission row = BOB.createRow("january", "fix");
        List<PayoutSubmission> request = List.of(isEarlyReplacement ? row.withReplaces(BOB.deriveKey("january")) : row);
        if (isEarlyReplacement) {
            pay(declareRun("january"), BOB);
            assertError(submitRequest(request), ErrorCode.INVALID_REQUEST);
            returnPayout(BOB.deriveKey("january"));
        } else {
            PacketFilter writes =
                    network.dropPackets(packet -> packet.envelope().hasWriteRequest());
            assertRefused(submitRequest(request));
            writes.remove();
        }
        PayFileClient repayment = createClient(List.of(BOB.createRow("january", "again")));
        assertThat(runClient(repayment.setConfirmation(runClient(repayment).getConfirmation()))
                        .countCommittedRows())
                .isEqualTo(1);

        assertError(submitRequest(request), ErrorCode.PRECONDITION_FAILED);

        assertPaymentCount(1, BOB);
    }

    @Test
    void refusesAFileWithTheRowOfARejectedRequest() {
        startPayroll(1);
        pay(declareRun("january"), BOB);
        PayoutSubmission early = BOB.createRow("fixes", "fix").withReplaces(BOB.deriveKey("january"));
        assertError(submitRequest(List.of(early)), ErrorCode.INVALID_REQUEST);

        assertFileIsRefused(
                Employers.DEFAULT,
                declareRun("fixes"),
                List.of(early, ANN.createRow("fixes", "ann")),
                "fix cannot replace");
    }

    @Test
    @ExpectedToFail(
            value = "An admitted replacement does not reserve its original",
            withExceptions = AssertionError.class)
    void admitsOnlyOneFileThatReplacesAFailedPayout() {
        runSetUp(() -> {
            startPayroll(1);
            String key = payAndReturn("january", BOB);
            assertThat(runClient(createClient(List.of(
                                            BOB.createRow("first", "first").withReplaces(key)))
                                    .killAfterRows(0))
                            .isAdmitted())
                    .isTrue();
        });

        assertThat(runClient(createClient(
                                List.of(BOB.createRow("second", "second").withReplaces(BOB.deriveKey("january")))))
                        .isAdmitted())
                .isFalse();
    }

    private Result<WrittenPayout> submitRequest(List<PayoutSubmission> rows) {
        return this.<List<Result<WrittenPayout>>>awaitResult(
                        onResults -> createSession().submitFileRows(rows, false, onResults))
                .getFirst();
    }

    @Test
    void keepsScheduledRunsAcrossARestartThatFollowsAReplacedReissue() {
        startPayroll(1);
        String reissueKey = write(createSession(), Reissues.createRequest(readPayout(payAndReturn("december", BOB))));
        returnPayout(reissueKey);
        payAt("friday", createSchedule(MINUTE_MS), ANN);
        awaitState(
                write(
                        createSession(),
                        BOB.createRow("", "new-account")
                                .withReplaces(reissueKey)
                                .request()),
                PayoutState.PAID);

        cluster.findMachines(Machine::isRunning).forEach(Machine::crash);
        cluster.healAll();
        cluster.runFor(2 * MINUTE_MS);

        assertPaymentCount(1, ANN);
    }
}
