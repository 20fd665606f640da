package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Held runs that share a key with a payout without a run, which the home shard never sees. */
class HeldKeyTest extends HoldScenario {
    private static final long LEAD_MS = 20_000;
    private static final String USED_KEY = "bonus";

    /** Amends Ann's held wage under the key of a payout of {@code keyOwner}, and waits for the release. */
    private void amendWithUsedKey(Wage keyOwner) {
        startPayroll(1);
        tryWrite(
                createSession(),
                keyOwner.withAmount(5)
                        .withAccountNumber("5550999")
                        .createRow("", USED_KEY)
                        .request());
        awaitState(USED_KEY, PayoutState.PAID);
        PaySchedule friday = createSchedule(LEAD_MS);
        payAt("friday", friday, ANN);
        PayoutSubmission amendment = changeRequest(
                createRows("friday", friday, List.of(ANN)).getFirst(),
                request -> request.setReplaces(request.getIdempotencyKey()).setIdempotencyKey(USED_KEY));
        assertThat(runClient(createClient(List.of(amendment))).countCommittedRows())
                .isZero();
        cluster.runFor(LEAD_MS + 10_000);
    }

    @Test
    void paysTheOriginalOfAnAmendmentWithAUsedKeyOfTheSameAccount() {
        amendWithUsedKey(ANN);

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "The admission does not ask the shard of the amendment's key",
            withExceptions = AssertionError.class)
    void paysTheOriginalOfAnAmendmentWithAUsedKeyOfAnotherAccount() {
        runSetUp(() -> amendWithUsedKey(BOB));

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "A payout without a run bypasses the home shard", withExceptions = AssertionError.class)
    void refusesTheKeyOfAHeldRowInAPayoutWithoutARun() {
        runSetUp(() -> {
            startPayroll(1);
            assertThat(runClient(createClient(createRows("friday", createSchedule(DAY_MS), List.of(ANN)))
                                    .killAfterRows(0))
                            .isAdmitted())
                    .isTrue();
            tryWrite(createSession(), ANN.createRow("", ANN.deriveKey("friday")).request());
            cluster.runFor(10_000);
        });

        assertThat(bank.findReceipt(ANN.deriveKey("friday"))).isNull();
    }
}
