package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.Approver.Review;
import dev.payoutdb.simulation.workload.HoldAudit;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The steps of a held pay run. The audit checks every send against its release time. */
abstract class HoldScenario extends PayFileScenario {
    static final long MINUTE_MS = 60_000;

    Approver approver;

    @Override
    void startPayroll(long seed, ClusterConfig config) {
        super.startPayroll(seed, config);
        approver = new Approver(cluster, operator, new HoldAudit(cluster));
    }

    /** Returns the schedule of {@code delayMs} from the true time. */
    PaySchedule createSchedule(long delayMs) {
        return PaySchedule.newBuilder()
                .setReleaseAt(Instant.ofEpochMilli(SimulatedEventLoop.getTrueTimeMs(cluster.getWorld()) + delayMs)
                        .toString())
                .build();
    }

    static List<PayoutSubmission> createRows(String payRunId, PaySchedule schedule, List<Wage> wages) {
        return createRows(payRunId, wages).stream()
                .map(row -> changeRequest(row, request -> request.setSchedule(schedule)))
                .toList();
    }

    static PayoutSubmission changeRequest(PayoutSubmission row, UnaryOperator<PayoutRequest.Builder> change) {
        return new PayoutSubmission(
                change.apply(row.request().toBuilder()).build(), row.payRunId(), row.submittedBy(), row.split());
    }

    /** Returns {@code row} with a wrong check digit, which only the rules for new payouts refuse. */
    static PayoutSubmission mistypeRoutingNumber(PayoutSubmission row) {
        return changeRequest(
                row,
                request -> request.setDestination(
                        request.getDestination().toBuilder().setRoutingNumber("021000012")));
    }

    PayFileClient createClient(List<PayoutSubmission> rows) {
        return createClient(
                declareRun(rows.getFirst().payRunId()).setAddRows(true).setSubmittedBy("clerk"), rows);
    }

    void payRows(List<PayoutSubmission> rows) {
        Outcome outcome = runClient(createClient(rows));
        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isEqualTo(rows.size());
    }

    void payAt(String payRunId, PaySchedule schedule, Wage... wages) {
        payRows(createRows(payRunId, schedule, List.of(wages)));
    }

    /** Lets time pass on every clock. */
    void advanceAllClocks(long stepMs) {
        cluster.findMachines(Machine::isRunning)
                .forEach(machine -> machine.getLoop().stepWallClock(stepMs));
        cluster.runFor(500);
    }

    Review reviewRun(String payRunId) {
        return this.<Optional<Review>>awaitResult(onReview -> approver.reviewRun(payRunId, onReview))
                .orElseThrow();
    }

    PayFileReply approveRun(Review review, String actor) {
        return awaitResult(onReply -> approver.approveRun(review, actor, onReply));
    }

    void approveRun(String payRunId) {
        assertThat(approveRun(reviewRun(payRunId), Approver.NAME).getHoldsList())
                .hasSize(1);
    }

    List<String> listHomeConditions() {
        return cluster.getPrimary(HOME_SHARD).listConditionCodes();
    }

    List<ShardBackup> createBackups() {
        cluster.runFor(3_000);
        return cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                .toList();
    }
}
