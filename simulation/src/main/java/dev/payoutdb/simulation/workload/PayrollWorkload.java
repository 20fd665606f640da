package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Careless payroll clerks. They kill their clients, repeat files under other run IDs and with changed amounts, cancel runs, and
 * correct them several times at once. They also send one file under several employers. They never confirm a finding, so no worker may net a wage twice.
 */
public final class PayrollWorkload {
    private static final long MAX_INTERVAL_MS = 700;
    private static final long MAX_MISFILING_DELAY_MS = 300;
    private static final long STEP_TIMEOUT_MS = 60_000;
    private static final int RECENT_PAYROLL_COUNT = 3;
    private static final List<String> EMPLOYERS = List.of("acme", Employers.DEFAULT, "bolt");

    /** One employer's wages for one period. Each wage has a reference of its own. */
    private static final class Payroll {
        final String name;
        final List<PayoutRequest> wages;
        final @Nullable PayPeriod period;

        /** The files that were sent as the whole payroll. At most one may ever be paid. */
        final List<PayFile> versions = new ArrayList<>();

        /** The runs whose cancellation every shard has acknowledged. */
        final List<String> cancelledRunIds = new ArrayList<>();

        boolean isCancellationRequested;
        int runCount;

        Payroll(String name, List<PayoutRequest> wages, @Nullable PayPeriod period) {
            this.name = name;
            this.wages = wages;
            this.period = period;
        }
    }

    private final Clients clients;
    private final Operator operator;
    private final Cancellations cancellations;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final WageAudit audit;
    private final List<Payroll> payrolls = new ArrayList<>();
    private int misfiledCount;

    public PayrollWorkload(Clients clients, Operator operator, Cancellations cancellations) {
        this.clients = clients;
        this.operator = operator;
        this.cancellations = cancellations;
        cluster = clients.cluster;
        random = cluster.getWorld().random().split();
        audit = new WageAudit(cluster);
    }

    /** Starts the traffic in half of the runs. It flows only while {@code isTrafficOn} holds. */
    public void startInSomeRuns(BooleanSupplier isTrafficOn) {
        if (random.nextBoolean()) {
            start(MAX_INTERVAL_MS, RECENT_PAYROLL_COUNT, isTrafficOn);
        }
    }

    /** Takes steps at intervals below {@code maxIntervalMs}, each with a new payroll or one of the newest {@code recentCount}. */
    public void start(long maxIntervalMs, int recentCount, BooleanSupplier isTrafficOn) {
        cluster.getWorld().scheduler().schedule(random.nextLong(maxIntervalMs), () -> {
            start(maxIntervalMs, recentCount, isTrafficOn);
            if (isTrafficOn.getAsBoolean()) {
                takeStep(recentCount, isTrafficOn);
            }
        });
    }

    private void takeStep(int recentCount, BooleanSupplier isTrafficOn) {
        if (random.drawChance(0.1)) {
            sendUnderSeveralEmployers();
        }
        if (payrolls.isEmpty() || random.drawChance(0.25)) {
            Payroll payroll = createPayroll();
            sendFile(createVersion(payroll));
            if (random.drawChance(0.3)) {
                sendFile(createVersion(payroll));
            } else if (random.drawChance(0.5)) {
                cluster.getWorld().scheduler().schedule(random.nextLong(MAX_INTERVAL_MS), () -> cancelRun(payroll));
            }
            return;
        }
        Payroll payroll = payrolls.get(payrolls.size() - 1 - random.nextInt(Math.min(payrolls.size(), recentCount)));
        if (!payroll.cancelledRunIds.isEmpty() && random.drawChance(0.7)) {
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                correctRun(payroll, payroll.wages, isTrafficOn);
            }
            if (random.nextBoolean()) {
                sendFile(
                        random.nextBoolean()
                                ? payroll.versions.getFirst()
                                : moveToOtherRun(payroll.versions.getFirst()));
            }
        } else if (random.drawChance(0.2)) {
            cancelRun(payroll);
        } else {
            sendFile(random.nextBoolean() ? random.drawElement(payroll.versions) : createVersion(payroll));
        }
    }

    /** Sends one file under each employer, at about the same time. */
    private void sendUnderSeveralEmployers() {
        String payRunId = "misfiled" + misfiledCount++;
        List<PayoutSubmission> rows = IntStream.range(0, 2)
                .mapToObj(index -> {
                    PayoutRequest.Builder wage = createWorker(payRunId, index).toBuilder();
                    wage.getDestinationBuilder().setAccountNumber("8%05d%03d".formatted(misfiledCount, index));
                    return new PayoutSubmission(
                            wage.setIdempotencyKey(PayRunKeys.deriveKey(payRunId, wage.getAccountId(), ""))
                                    .setReference(WageAudit.createReference(wage.getAccountId()))
                                    .build(),
                            payRunId,
                            "");
                })
                .toList();
        PayFile file = new PayFile(
                PayFileDeclaration.newBuilder().setPayRunId(payRunId).build(), rows);
        for (String employer : EMPLOYERS) {
            cluster.getWorld()
                    .scheduler()
                    .schedule(
                            random.nextLong(MAX_MISFILING_DELAY_MS),
                            () -> createClient(file.moveToEmployer(employer)).payFile(_ -> {}));
        }
    }

    /** A payroll with a period may be the next one of the previous payroll's workers, with equal wages. */
    private Payroll createPayroll() {

        Payroll previous = payrolls.isEmpty() ? null : payrolls.getLast();
        boolean isNextPeriod = previous != null && previous.period != null && random.drawChance(0.3);
        String employer = previous != null && isNextPeriod
                ? Employers.parseEmployer(previous.name)
                : EMPLOYERS.get(payrolls.size() % EMPLOYERS.size());
        String name = Employers.toStoredId(employer, "payroll" + payrolls.size());
        List<PayoutRequest> workers = previous != null && isNextPeriod
                ? previous.wages
                : IntStream.range(0, random.nextInt(2, 6))
                        .mapToObj(index -> createWorker(name, index))
                        .toList();
        payrolls.add(new Payroll(
                name,
                workers.stream()
                        .map(worker -> worker.toBuilder()
                                .setReference(WageAudit.createReference(name + " " + worker.getAccountId()))
                                .build())
                        .toList(),
                isNextPeriod || random.nextBoolean()
                        ? PayPeriod.newBuilder()
                                .setStartDay(payrolls.size())
                                .setEndDay(payrolls.size())
                                .build()
                        : null));
        return payrolls.getLast();
    }

    private PayoutRequest createWorker(String payrollName, int index) {
        PayoutRequest.Builder worker = clients.createRequest(payrollName + "-w" + index).toBuilder()
                .setAmountMinor(random.nextLong(100_000, 500_000));
        worker.getDestinationBuilder().setAccountNumber("9%05d%03d".formatted(payrolls.size(), index));
        return worker.build();
    }

    /** Without a period, only an unchanged amount shows a repetition, so the last row keeps its own. */
    private PayFile createVersion(Payroll payroll) {
        int changedRowCount = random.nextInt(payroll.wages.size() + (payroll.period == null ? 0 : 1));
        payroll.versions.add(createFile(payroll, payroll.wages, changedRowCount, List.of()));
        return payroll.versions.getLast();
    }

    private PayFile createFile(Payroll payroll, List<PayoutRequest> wages, int changedRowCount, List<String> corrects) {
        String payRunId = payroll.name + "-v" + payroll.runCount++;
        PayFileDeclaration.Builder declaration =
                PayFileDeclaration.newBuilder().setPayRunId(payRunId).addAllCorrects(corrects);
        if (payroll.period != null) {
            declaration.setPeriod(payroll.period);
        }
        List<PayoutSubmission> rows = new ArrayList<>();
        for (PayoutRequest wage : wages) {
            long change = rows.size() < changedRowCount ? payroll.runCount : 0;
            PayoutRequest request = wage.toBuilder()
                    .setIdempotencyKey(PayRunKeys.deriveKey(payRunId, wage.getAccountId(), ""))
                    .setAmountMinor(wage.getAmountMinor() + change)
                    .build();
            rows.add(new PayoutSubmission(request, payRunId, ""));
        }
        return new PayFile(declaration.build(), rows);
    }

    /** Returns the file with the same keys, and another run ID. */
    private static PayFile moveToOtherRun(PayFile file) {
        String payRunId = file.declaration().getPayRunId() + "-again";
        return new PayFile(
                file.declaration().toBuilder().setPayRunId(payRunId).build(),
                file.rows().stream()
                        .map(row -> new PayoutSubmission(row.request(), payRunId, ""))
                        .toList());
    }

    private void sendFile(PayFile file) {
        if (!file.declaration().hasPeriod() && random.drawChance(0.3)) {
            clients.createSession(random.nextBoolean() ? Site.EAST : Site.WEST)
                    .submitFileRows(file.rows(), false, _ -> {});
        } else {
            createClient(file).payFile(_ -> {});
        }
    }

    private PayFileClient createClient(PayFile file) {
        int rowCount = file.rows().size();
        return new PayFileClient(clients, operator, file)
                .setPageRowCount(random.nextInt(1, rowCount + 1))
                .killAfterRows(random.drawChance(0.4) ? random.nextInt(rowCount) : rowCount);
    }

    private void cancelRun(Payroll payroll) {
        cancelRun(payroll, payroll.name + "-v" + (random.drawChance(0.7) ? 0 : random.nextInt(payroll.runCount)));
    }

    /** The cancellation may miss shards. */
    private void cancelRun(Payroll payroll, String payRunId) {
        payroll.isCancellationRequested = true;
        Set<Integer> remainingShards = new HashSet<>(cluster.getShards());
        for (int shard : cluster.getShards()) {
            if (random.drawChance(0.9)) {
                cancellations.cancelPayRun(shard, payRunId, run -> {
                    if (run.isPresent() && remainingShards.remove(shard) && remainingShards.isEmpty()) {
                        payroll.cancelledRunIds.add(payRunId);
                    }
                });
            }
        }
    }

    /** After a refusal, the clerk removes the named rows and tries again under another run ID. */
    private void correctRun(Payroll payroll, List<PayoutRequest> wages, BooleanSupplier isTrafficOn) {
        PayFile file = createFile(payroll, wages, wages.size(), List.of(random.drawElement(payroll.cancelledRunIds)));
        createClient(file).payFile(outcome -> {
            if (outcome.isAdmitted() && isTrafficOn.getAsBoolean() && random.drawChance(0.3)) {
                cancelRun(payroll, file.declaration().getPayRunId());
            }
            if (outcome.countCommittedRows() > 0) {
                cluster.getWorld().trace().countPath("client.file.corrected");
            }
            List<PayoutRequest> remaining = IntStream.range(0, wages.size())
                    .filter(index -> outcome.reply().getFindingsList().stream()
                            .noneMatch(finding -> finding.getRowIndex() == index))
                    .mapToObj(wages::get)
                    .toList();
            if (!remaining.isEmpty() && remaining.size() < wages.size() && isTrafficOn.getAsBoolean()) {
                correctRun(payroll, remaining, isTrafficOn);
            }
        });
    }

    /** Verifies that no fault has stranded a payroll: unless it was cancelled, one of its files can still be paid in full. */
    public void finishPayrolls() {
        for (Payroll payroll : payrolls) {
            boolean sharesWorkersWithCancelled = payrolls.stream()
                    .anyMatch(other -> other.isCancellationRequested && haveSameWorkers(payroll, other));
            // Rebuilt claims know no period, so those of another payroll ask for a confirmation.
            boolean mayMeetRebuiltClaims = cluster.getShards().stream()
                            .flatMap(shard -> cluster.getModel(shard).getLedgers().values().stream())
                            .anyMatch(LedgerModel::isForced)
                    && payrolls.stream()
                                    .filter(other -> haveSameWorkers(payroll, other))
                                    .count()
                            > 1;
            if (!sharesWorkersWithCancelled && !mayMeetRebuiltClaims) {
                verify(
                        payroll.versions.stream().anyMatch(this::payInFull),
                        "payroll-stranded",
                        "Every file of %s is refused",
                        payroll.name);
            }
        }
    }

    private static boolean haveSameWorkers(Payroll first, Payroll second) {
        return first.wages
                .getFirst()
                .getAccountId()
                .equals(second.wages.getFirst().getAccountId());
    }

    /** Returns false if the file is refused. */
    private boolean payInFull(PayFile file) {
        long deadlineMs = cluster.getWorld().scheduler().getNowMs() + STEP_TIMEOUT_MS;
        while (true) {
            Outcome outcome = cluster.awaitResult(STEP_TIMEOUT_MS, new PayFileClient(clients, operator, file)::payFile);
            if (outcome.reply().getFile().getFindingCount() > 0) {
                return false;
            }
            if (outcome.isAdmitted()
                    && outcome.results().stream()
                            .allMatch(result -> !(result instanceof Result.Failure<WrittenPayout>(RouterError error))
                                    || error.retryAfterMs() == 0)) {
                verify(
                        outcome.countCommittedRows() == file.rows().size(),
                        "payroll-stranded",
                        "An admitted file got %s",
                        outcome.results());
                return true;
            }
            verify(
                    cluster.getWorld().scheduler().getNowMs() < deadlineMs,
                    "payroll-stranded",
                    "The run %s got %s",
                    file.declaration().getPayRunId(),
                    outcome);
            cluster.runFor(500);
        }
    }

    public void verifyNetPayments() {
        audit.verifyNoWagePaidTwice();
    }
}
