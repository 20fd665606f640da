package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Held runs that share a key with a payout without a run, which the home shard never sees. */
class HeldKeyTest extends HoldScenario {
    private static final long LEAD_MS = 20_000;
    private static final String USED_KEY = "bonus";

    private void payUsedKey(Wage keyOwner) {
        tryWrite(
                createSession(),
                keyOwner.withAmount(5)
                        .withAccountNumber("5550999")
                        .createRow("", USED_KEY)
                        .request());
        awaitState(USED_KEY, PayoutState.PAID);
    }

    /** Holds Ann's wage, and returns its amendment under {@code USED_KEY}. */
    private List<PayoutSubmission> holdAmendableWage() {
        PaySchedule friday = createSchedule(LEAD_MS);
        payAt("friday", friday, ANN);
        return List.of(changeRequest(
                createRows("friday", friday, List.of(ANN)).getFirst(),
                request -> request.setReplaces(request.getIdempotencyKey()).setIdempotencyKey(USED_KEY)));
    }

    /** Amends Ann's held wage under the key of a payout of {@code keyOwner}, and waits for the release. */
    private void amendWithUsedKey(long seed, Wage keyOwner) {
        startPayroll(seed);
        payUsedKey(keyOwner);
        assertThat(runClient(createClient(holdAmendableWage())).countCommittedRows())
                .isZero();
        cluster.runFor(LEAD_MS + 10_000);
    }

    private Result<WrittenPayout> writeWithoutRun(Wage wage) {
        return tryWrite(
                createSession(), wage.createRow("", wage.deriveKey("friday")).request());
    }

    @Test
    void paysTheOriginalOfAnAmendmentWithAUsedKeyOfTheSameAccount() {
        amendWithUsedKey(1, ANN);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @SeededTest
    void paysTheOriginalOfAnAmendmentWithAUsedKeyOfAnotherAccount(long seed) {
        amendWithUsedKey(seed, BOB);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @SeededTest
    void paysAnAmendedWageWhoseKeyAnotherAccountUsesAfterTheAdmission(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> amendment = holdAmendableWage();
        assertThat(runClient(createClient(amendment).killAfterRows(0)).isAdmitted())
                .isTrue();

        assertError(tryWrite(createSession(), BOB.createRow("", USED_KEY).request()), ErrorCode.IDEMPOTENCY_CONFLICT);
        runClient(createClient(amendment));
        cluster.runFor(LEAD_MS + 10_000);

        assertPaymentCount(1, ANN);
    }

    @Test
    void paysTheOriginalOfAnAmendmentThatAnotherEmployerHasClaimed() {
        startPayroll(1);
        List<PayoutSubmission> amendment = holdAmendableWage();
        PayFile foreignFile = new PayFile(declareRun("friday").build(), List.of(ANN.createRow("friday", USED_KEY)))
                .moveToEmployer("acme");
        assertThat(runClient(new PayFileClient(clients, operator, foreignFile).killAfterRows(0))
                        .isAdmitted())
                .isTrue();

        assertThat(runClient(createClient(amendment)).reply().getError().getMessage())
                .contains("under another employer");
        cluster.runFor(LEAD_MS + 10_000);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @SeededTest
    void refusesTheKeyOfAnEmployersHeldRowInAPayoutWithoutARun(long seed) {
        startPayroll(seed);
        PayFile file = new PayFile(
                        declareRun("friday").build(), createRows("friday", createSchedule(DAY_MS), List.of(ANN, BOB)))
                .moveToEmployer("acme");
        assertThat(runClient(new PayFileClient(clients, operator, file).killAfterRows(0))
                        .isAdmitted())
                .isTrue();

        for (PayoutSubmission row : file.rows()) {
            assertError(
                    tryWrite(
                            createSession(),
                            row.request().toBuilder().clearSchedule().build()),
                    ErrorCode.IDEMPOTENCY_CONFLICT);
        }

        assertPaymentCount(0, ANN, BOB);
    }

    @SeededTest
    void rebuildsTheReservationsThatAnAccountsShardHasLost(long seed) {
        startLosingRecords(seed, OTHER_SHARD);
        // Bob's row is on the second page of the listing.
        List<Wage> wages = new ArrayList<>(createWages("w", 1_100));
        wages.add(BOB);
        assertThat(runClient(createClient(createRows("friday", createSchedule(DAY_MS), wages))
                                .killAfterRows(0))
                        .isAdmitted())
                .isTrue();

        recoverShard(OTHER_SHARD);

        assertError(writeWithoutRun(BOB), ErrorCode.IDEMPOTENCY_CONFLICT);
        assertPaymentCount(0, BOB);
    }

    @SeededTest
    void refusesTheKeyOfAHeldRowInAPayoutWithoutARun(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(DAY_MS), List.of(ANN, BOB));
        assertThat(runClient(createClient(rows).killAfterRows(0)).isAdmitted()).isTrue();

        assertError(writeWithoutRun(ANN), ErrorCode.IDEMPOTENCY_CONFLICT);
        assertError(writeWithoutRun(BOB.withAmount(5)), ErrorCode.IDEMPOTENCY_CONFLICT);

        payRows(rows);
        assertPaymentCount(0, ANN, BOB);
        advanceAllClocks(DAY_MS);
        assertPaymentCount(1, ANN, BOB);
    }

    /** No shard has a claim or a payout of the key yet, so only the home shard knows it. */
    @Test
    void paysTheOriginalOfAnAmendmentWithTheKeyOfAnUnsubmittedRow() {
        startPayroll(1);
        List<PayoutSubmission> bonus = List.of(BOB.createRow("bonuses", USED_KEY));
        assertThat(runClient(createClient(bonus).killAfterRows(0)).isAdmitted()).isTrue();

        List<PayoutSubmission> amendment = holdAmendableWage();
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().submitFileRows(amendment, false, onResults));
        payRows(bonus);
        cluster.runFor(LEAD_MS + 10_000);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
        assertPaymentCount(1, ANN, BOB);
    }

    /** A cancelled run's row is still stored when it is submitted, and then takes its key. */
    @Test
    void paysTheOriginalOfAnAmendmentWithTheKeyOfACancelledRunsUnsubmittedRow() {
        startPayroll(1);
        List<PayoutSubmission> bonus =
                List.of(ANN.withAmount(5).withAccountNumber("5550999").createRow("bonuses", USED_KEY));
        List<PayoutSubmission> amendment = holdAmendableWage();
        assertThat(runClient(createClient(declareRun("bonuses", 1, 31, RunType.BONUS), bonus)
                                .killAfterRows(0))
                        .isAdmitted())
                .isTrue();
        cancelRun("bonuses");

        runClient(createClient(declareRun("friday"), amendment).killAfterRows(0));
        payRows(bonus);
        cluster.runFor(LEAD_MS + 10_000);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @Test
    void reservesNoKeyInADryRun() {
        startPayroll(1);
        runClient(createClient(createRows("friday", createSchedule(DAY_MS), List.of(ANN)))
                .setDryRun());

        writeWithoutRun(ANN);

        assertPaymentCount(1, ANN);
    }

    @SeededTest
    void refusesTheKeyOfAFailedDatedRequestInAPayoutWithoutARun(long seed) {
        startPayroll(seed);
        PacketFilter writes = network.dropPackets(packet -> packet.envelope().hasWriteRequest());
        this.<List<Result<WrittenPayout>>>awaitResult(onResults -> createSession()
                .submitFileRows(createRows("friday", createSchedule(DAY_MS), List.of(ANN)), false, onResults));
        writes.remove();
        assertThat(reviewRun("friday").rows()).hasSize(1);
        cluster.runFor(10_000);

        writeWithoutRun(ANN);
        cluster.runFor(10_000);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNull();
    }
}
