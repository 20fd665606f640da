package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.HoldAudit;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A small run behind a backlog of 20 s, at a bank that takes 200 payouts a second. */
class FairOutboxTest extends HoldScenario {
    private static final int BACKLOG_SIZE = 4_000;
    private static final long URGENT_TIMEOUT_MS = 2_000;
    private static final String EMPLOYER = "acme";
    private static final EmployerSettings APPROVES_ONLY_CAD = EmployerSettings.newBuilder()
            .setApprovalThresholds(
                    EmployerSettings.ApprovalThresholds.newBuilder().putAmountsByCurrency("USD", 1_000_000_000))
            .build();

    private void startSlowBank() {
        start(1, new ClusterConfig().setShardCount(1).setBankLimits(50, 4));
    }

    private List<String> submitRun(String payRunId, int rowCount) {
        List<Wage> wages = createWages(payRunId + "-", rowCount);
        for (List<Wage> page : Lists.partition(wages, 1_000)) {
            List<Result<WrittenPayout>> results = submitRows(payRunId, page.toArray(Wage[]::new));
            assertThat(results).allMatch(Result.Success.class::isInstance);
        }
        return wages.stream().map(wage -> wage.deriveKey(payRunId)).toList();
    }

    private void assertOvertakesBacklog(List<String> keys) {
        cluster.runFor(URGENT_TIMEOUT_MS);
        assertThat(keys).allMatch(key -> bank.findReceipt(key) != null);
        assertThat(bank.getReceipts()).hasSizeLessThan(BACKLOG_SIZE / 2);
    }

    @Test
    void sendsASmallRunBeforeALargeOne() {
        startSlowBank();
        submitRun("large", BACKLOG_SIZE);

        assertOvertakesBacklog(submitRun("urgent", 3));

        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getOldestDueAgeMs())
                .isGreaterThan(URGENT_TIMEOUT_MS / 2);
        cluster.runFor(30_000);
        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getOldestDueAgeMs())
                .isZero();
    }

    @Test
    void findsASmallRunAmidAnInheritedBacklog() {
        startSlowBank();
        setOutboxesPaused(true);
        submitRun("first", BACKLOG_SIZE / 2);
        List<String> urgentKeys = submitRun("urgent", 3);
        submitRun("last", BACKLOG_SIZE / 2);
        awaitPromotionAfter(() -> cluster.getPrimary(0).crash());
        awaitSignOff();

        operator.setOutboxPaused(0, false);
        runUntil("the first batch has arrived", () -> !bank.getReceipts().isEmpty());

        assertOvertakesBacklog(urgentKeys);
    }

    @Test
    void sendsAnOldRunWhileNewOnesExceedTheBanksRate() {
        startSlowBank();
        List<String> oldKeys = submitRun("old", 600);
        long endMs = cluster.getWorld().scheduler().getNowMs() + 20_000;
        for (int runIndex = 0; cluster.getWorld().scheduler().getNowMs() < endMs; runIndex++) {
            submitRun("new" + runIndex, 90);
            cluster.runFor(100);
        }

        assertThat(oldKeys).allMatch(key -> bank.findReceipt(key) != null);
    }

    private void loadDatedRuns(String employer) {
        PaySchedule schedule = createSchedule(DAY_MS);
        for (List<Wage> page : Lists.partition(createWages("held-", BACKLOG_SIZE), 1_000)) {
            List<PayoutSubmission> rows = Lists.partition(page, 4).stream()
                    .flatMap(wages -> createRows("run-" + wages.getFirst().accountId(), schedule, wages).stream())
                    .toList();
            PayFile file = new PayFile(declareRun("").build(), rows).moveToEmployer(employer);
            assertThat(this.<List<Result<WrittenPayout>>>awaitResult(
                            onResults -> createSession().submitFileRows(file.rows(), false, onResults)))
                    .allMatch(Result.Success.class::isInstance);
        }
    }

    /** Releases many small runs at once. The step of the clocks makes the first batches return to the outbox. */
    private void startRelease() {
        loadDatedRuns(Employers.DEFAULT);
        cluster.findMachines(Machine::isRunning)
                .forEach(machine -> machine.getLoop().stepWallClock(DAY_MS));
        runUntil(
                "the release begins",
                () -> cluster.getPrimary(0).getNode().getState().getHeader().getPendingCount() > 0);
    }

    @Test
    void sendsASmallRunWhoseBatchReturnsBeforeTheReleasedRuns() {
        startSlowBank();
        startRelease();

        List<String> keys = submitRun("urgent", 3);

        runUntil(
                "the bank has a quarter of the backlog",
                () -> bank.getReceipts().size() >= BACKLOG_SIZE / 4);
        assertThat(keys).allMatch(key -> bank.findReceipt(key) != null);
    }

    @Test
    void sendsARunThatIsApprovedJustBeforeARelease() {
        startSlowBank();
        approver = new Approver(cluster, operator, new HoldAudit(cluster));
        this.<PayFileReply>awaitResult(onReply -> approver.addEmployer(EMPLOYER, APPROVES_ONLY_CAD, onReply));
        loadDatedRuns(EMPLOYER);
        List<PayoutSubmission> rows = createRows("urgent", createWages("urgent-", 3)).stream()
                .map(row -> changeRequest(row, request -> request.setCurrency("CAD")))
                .toList();
        PayFile urgent = new PayFile(declareRun("urgent").build(), rows).moveToEmployer(EMPLOYER);
        runClient(new PayFileClient(clients, operator, urgent).setEmployerSettings(APPROVES_ONLY_CAD));
        PacketFilter pulls = network.dropPackets(packet -> packet.envelope().hasPull());
        cluster.runFor(500);
        approveRun(urgent.declaration().getPayRunId());
        cluster.runFor(500);
        advanceAllClocks(DAY_MS);
        cluster.runFor(500);

        pulls.remove();

        runUntil("the first batch has arrived", () -> !bank.getReceipts().isEmpty());
        assertOvertakesBacklog(
                Lists.transform(urgent.rows(), row -> row.request().getIdempotencyKey()));
    }
}
