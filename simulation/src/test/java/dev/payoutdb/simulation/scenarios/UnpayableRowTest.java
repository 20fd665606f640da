package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows that their run would never pay, and that must therefore reach neither a review nor an admission. */
class UnpayableRowTest extends HoldScenario {
    private static final String KEY = BOB.deriveKey("friday");

    private PayFile createHeldFile(String employer) {
        return moveFile(createRows("friday", createSchedule(DAY_MS), List.of(ANN, BOB)), employer);
    }

    private static PayFile moveFile(List<PayoutSubmission> rows, String employer) {
        PayFile file = new PayFile(declareRun(rows.getFirst().payRunId()).build(), rows);
        return employer.isEmpty() ? file : file.moveToEmployer(employer);
    }

    private PayFileReply sealFile(PayFile file) {
        return runClient(new PayFileClient(clients, operator, file).killAfterRows(0))
                .reply();
    }

    private void assertKeyIsRefused(PayFile file) {
        assertThat(sealFile(file).getError().getMessage()).contains(KEY, "would never pay");
    }

    @SeededTest
    void refusesAHeldRowWhoseKeyHasAPayoutWithoutARun(long seed) {
        startPayroll(seed);
        write(createSession(), BOB.createRow("", KEY).request());

        assertKeyIsRefused(createHeldFile(""));

        // The refused file has reserved no key.
        write(createSession(), ANN.createRow("", ANN.deriveKey("friday")).request());
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesAHeldRowWhoseKeyAnotherAccountHas() {
        startPayroll(1);
        write(createSession(), CYD.createRow("", KEY).request());

        assertKeyIsRefused(createHeldFile(""));
    }

    @Test
    void refusesAnEmployersHeldRowWhoseKeyHasAPayoutWithoutARun() {
        startPayroll(1);
        sealFile(moveFile(createRows("december", List.of(CYD)), "acme"));
        PayFile file = createHeldFile("acme");
        write(
                createSession(),
                file.rows().getLast().request().toBuilder().clearSchedule().build());

        assertKeyIsRefused(file);
    }

    @Test
    void refusesAHeldRowWhoseKeyHasAPayoutOfAnotherRun() {
        startPayroll(1);
        PayFile file = createHeldFile("acme");
        PayoutSubmission row =
                createRows("friday", createSchedule(DAY_MS), List.of(BOB)).getFirst();
        PayFile cancelled = moveFile(List.of(new PayoutSubmission(row.request(), "monday", "", "")), "acme");
        runClient(new PayFileClient(clients, operator, cancelled));
        cancelRun(cancelled.rows().getFirst().payRunId());

        assertKeyIsRefused(file);
    }

    @Test
    void refusesAHeldRowThatAnotherEmployerHas() {
        startPayroll(1);
        sealFile(moveFile(createRows("friday", List.of(BOB)), "globex"));

        assertKeyIsRefused(createHeldFile("acme"));
    }

    @SeededTest
    void refusesAFileThatAmendsAHeldRowOfAnotherRun(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(DAY_MS), BOB);
        PayoutSubmission amendment =
                BOB.withAmount(5).createRow("fix", "fix:bob").withReplaces(KEY);

        PayFileReply reply = sealFile(moveFile(List.of(amendment), ""));

        assertThat(reply.getError().getMessage()).contains("is held in the pay run friday");
    }

    @Test
    void paysAnotherRunsReplacementOfACancelledHeldRow() {
        startPayroll(1);
        payAt("friday", createSchedule(DAY_MS), BOB);
        operator.cancelPayout(OTHER_SHARD, KEY);
        awaitState(KEY, PayoutState.CANCELLED);

        payRows(List.of(BOB.withAmount(5).createRow("fix", "fix:bob").withReplaces(KEY)));

        assertPaymentCount(1, BOB);
    }
}
