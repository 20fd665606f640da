package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.AdminResult.Code;
import java.util.List;

/** A cancellation succeeds only if it has stopped the wage. */
class ReplacedCancellationTest extends HoldScenario {
    @SeededTest
    void refusesToCancelAnAmendedRowUntilItsAmendmentIsStopped(long seed) {
        startPayroll(seed);
        PayoutSubmission original =
                createRows("january", createSchedule(DAY_MS), List.of(ANN)).getFirst();
        PayoutSubmission amendment = changeRequest(
                original,
                request -> request.setReplaces(request.getIdempotencyKey())
                        .setIdempotencyKey("amended")
                        .setAmountMinor(request.getAmountMinor() + 7));
        cancellations.allowCancellation(original.request().getIdempotencyKey());
        payRows(List.of(original));
        payRows(List.of(amendment));

        assertThat(cancelRow(original)).isEqualTo(Code.PRECONDITION_FAILED);
        assertThat(cancelRow(amendment)).isEqualTo(Code.OK);
        assertThat(cancelRow(original)).isEqualTo(Code.OK);
    }

    private Code cancelRow(PayoutSubmission row) {
        return awaitResult(onResult -> cancellations.cancelPayout(row.request(), onResult));
    }
}
