package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import java.util.List;

/** A client resends only the items that failed transiently, and those must not pass as a file of their own. */
class RefusedRunRetryTest extends HoldScenario {
    @SeededTest
    void failsAllRowsOfARefusedRunTransientlyIfOneShardIsDown(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = List.of(
                createRows("january", createSchedule(DAY_MS), List.of(ANN)).getFirst(),
                createRows("january", List.of(BOB)).getFirst());
        cluster.getNodes(OTHER_SHARD).forEach(Machine::crash);

        List<Result<WrittenPayout>> results = writeOnce(rows);

        assertThat(results)
                .allSatisfy(result -> assertThat(
                                ((Result.Failure<WrittenPayout>) result).error().retryAfterMs())
                        .isPositive());
        cluster.healAll();
    }

    @SeededTest
    void refusesTheRestOfARunWhoseDeclaredPartIsRefused(long seed) {
        startPayroll(seed);
        pay(declareRun("january"), ANN, BOB);
        assertThat(tryPay(declareRun("copy").setAddRows(true), ANN).isAdmitted())
                .isFalse();

        assertThat(submitRows("copy", BOB.withAmount(1))).singleElement().isInstanceOf(Result.Failure.class);
    }

    private List<Result<WrittenPayout>> writeOnce(List<PayoutSubmission> rows) {
        return awaitResult(onResults -> createSession().submitFileRows(rows, false, onResults));
    }
}
