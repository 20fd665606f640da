package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs with a date, and runs of an employer that must approve every one. Their clerks add rows, amend, cancel, approve their own runs and
 * are killed, while approvers are slow and clocks are wrong.
 */
public final class PaydayWorkload {
    private static final String STRICT_EMPLOYER = "strict";
    private static final String CLERK = "clerk";
    private static final EmployerSettings STRICT_SETTINGS = EmployerSettings.newBuilder()
            .setApprovalThresholds(EmployerSettings.ApprovalThresholds.getDefaultInstance())
            .build();
    private static final long MAX_INTERVAL_MS = 600;
    private static final long MAX_LEAD_MS = 15_000;
    private static final long CLOCK_ERROR_MS = 3_600_000;
    private static final long FINISH_TIMEOUT_MS = 120_000;
    private static final int RECENT_RUN_COUNT = 4;

    private static final class Run {
        final String id;
        final PaySchedule schedule;
        final List<PayFile> files = new ArrayList<>();
        /** It was neither cancelled nor amended, so its first file must stay payable. */
        boolean isUnchanged = true;

        boolean isCancelled;

        Run(String id, PaySchedule schedule) {
            this.id = id;
            this.schedule = schedule;
        }
    }

    private final Clients clients;
    private final Operator operator;
    private final Cancellations cancellations;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final HoldAudit audit;
    private final Approver approver;
    private final List<Run> runs = new ArrayList<>();
    /** An amendment is an order like a cancellation, which holds after a loss of records only if its user repeats it. */
    private boolean losesRecords;

    private int rowCount;

    public PaydayWorkload(Clients clients, Operator operator, Cancellations cancellations) {
        this.clients = clients;
        this.operator = operator;
        this.cancellations = cancellations;
        cluster = clients.cluster;
        random = cluster.getWorld().random().split();
        audit = new HoldAudit(cluster);
        audit.requireApprovals(STRICT_EMPLOYER);
        approver = new Approver(cluster, operator, audit);
    }

    /** Starts the traffic in half of the runs. It flows only while {@code isTrafficOn} holds. */
    public void startInSomeRuns(BooleanSupplier isTrafficOn, boolean mayLoseRecords) {
        losesRecords = mayLoseRecords;
        if (random.nextBoolean()) {
            scheduleStep(isTrafficOn);
        }
    }

    private void scheduleStep(BooleanSupplier isTrafficOn) {
        cluster.getWorld().scheduler().schedule(random.nextLong(MAX_INTERVAL_MS), () -> {
            scheduleStep(isTrafficOn);
            if (isTrafficOn.getAsBoolean()) {
                takeStep(isTrafficOn);
            }
        });
    }

    private void takeStep(BooleanSupplier isTrafficOn) {
        if (runs.isEmpty() || random.drawChance(0.2)) {
            approver.addEmployer(STRICT_EMPLOYER, STRICT_SETTINGS, _ -> {});
            addRows(createRun());
            return;
        }
        Run run = runs.get(runs.size() - 1 - random.nextInt(Math.min(runs.size(), RECENT_RUN_COUNT)));
        switch (random.nextInt(14)) {
            case 0, 1 -> addRows(run);
            case 2, 3 -> sendFile(random.drawElement(run.files), _ -> {});
            case 4, 5 -> amendRow(run);
            case 6 -> cancelRun(run);
            case 7 -> stepClock();
            case 8 -> sendEditedFile(run);
            case 9 -> sendKeyWithoutRun(run);
            default ->
                approver.reviewRun(
                        run.id,
                        review -> review.ifPresent(rows -> cluster.getWorld()
                                .scheduler()
                                .schedule(random.drawLogUniform(1, 3_000), () -> {
                                    if (isTrafficOn.getAsBoolean()) {
                                        approver.approveRun(
                                                rows, random.drawChance(0.3) ? CLERK : Approver.NAME, _ -> {});
                                    }
                                })));
        }
    }

    private Run createRun() {
        boolean isStrict = random.nextBoolean();
        PaySchedule.Builder schedule = PaySchedule.newBuilder();
        if (!isStrict || random.nextBoolean()) {
            schedule.setReleaseAt(Instant.ofEpochMilli(
                            SimulatedEventLoop.getTrueTimeMs(cluster.getWorld()) + random.nextLong(MAX_LEAD_MS))
                    .toString());
        }
        runs.add(new Run(
                Employers.toStoredId(isStrict ? STRICT_EMPLOYER : Employers.DEFAULT, "payday" + runs.size()),
                schedule.build()));
        return runs.getLast();
    }

    private PayoutRequest createWage(Run run) {
        String employer = Employers.parseEmployer(run.id);
        String name = "payday-w" + ++rowCount;
        PayoutRequest.Builder wage = clients.createRequest(Employers.toStoredId(employer, name)).toBuilder()
                .setIdempotencyKey(Employers.toStoredId(employer, name))
                .setReference(WageAudit.createReference(name));
        wage.getDestinationBuilder().setAccountNumber("8%08d".formatted(rowCount));
        return (PaySchedules.isDated(run.schedule) ? wage.setSchedule(run.schedule) : wage).build();
    }

    private static PayFile addFile(Run run, List<PayoutRequest> requests) {
        run.files.add(new PayFile(
                PayFileDeclaration.newBuilder()
                        .setPayRunId(run.id)
                        .setAddRows(true)
                        .setSubmittedBy(CLERK)
                        .build(),
                requests.stream()
                        .map(request -> new PayoutSubmission(request, run.id, CLERK))
                        .toList()));
        return run.files.getLast();
    }

    private void addRows(Run run) {
        sendFile(
                addFile(
                        run,
                        Stream.generate(() -> createWage(run))
                                .limit(random.nextInt(1, 6))
                                .toList()),
                _ -> {});
    }

    /** Repeats the run's first file, and continues if that is admitted and the run is still held. A loss could free its keys. */
    private void runIfHeld(Run run, Consumer<PayoutSubmission> action) {
        PayFile file = run.files.getFirst();
        if (!losesRecords) {
            createClient(file)
                    .killAfterRows(0)
                    .payFile(outcome -> approver.reviewRun(run.id, review -> {
                        PayoutSubmission row = random.drawElement(file.rows());
                        if (outcome.isAdmitted()
                                && review.stream()
                                        .flatMap(held -> held.rows().stream())
                                        .anyMatch(held -> held.getIdempotencyKey()
                                                .equals(row.request().getIdempotencyKey()))) {
                            action.accept(row);
                        }
                    }));
        }
    }

    private void sendEditedFile(Run run) {
        runIfHeld(run, row -> {
            PayoutRequest edited = row.request().toBuilder()
                    .setAmountMinor(row.request().getAmountMinor() + 1)
                    .build();
            PayFile file = new PayFile(
                    run.files.getFirst().declaration(), List.of(new PayoutSubmission(edited, run.id, CLERK)));
            createClient(file).killAfterRows(0).payFile(outcome -> {
                // A cancelled run may take any row, because it sends none.
                verify(
                        !outcome.reply().getFile().hasHold() || run.isCancelled,
                        "edited-row-held",
                        "key=%s",
                        edited.getIdempotencyKey());
                cluster.getWorld().trace().countPath("payday.edited-file");
            });
        });
    }

    private void sendKeyWithoutRun(Run run) {
        runIfHeld(
                run,
                row -> clients.createSession(Site.EAST)
                        .writePayouts(
                                List.of(row.request().toBuilder()
                                        .clearSchedule()
                                        .build()),
                                results -> {
                                    verify(
                                            !(results.getFirst()
                                                            instanceof
                                                            Result.Success<WrittenPayout>(WrittenPayout written))
                                                    || written.replayed(),
                                            "held-key-paid",
                                            "key=%s",
                                            row.request().getIdempotencyKey());
                                    cluster.getWorld().trace().countPath("payday.key-without-run");
                                }));
    }

    private void amendRow(Run run) {
        PayoutRequest original = random.drawElement(run.files.getFirst().rows()).request();
        run.isUnchanged = false;
        PayFile file = addFile(
                run,
                List.of(original.toBuilder()
                        .setIdempotencyKey(original.getIdempotencyKey() + "-v" + run.files.size())
                        .setAmountMinor(original.getAmountMinor() + run.files.size())
                        .setReplaces(original.getIdempotencyKey())
                        .build()));
        cancellations.allowCancellation(original.getIdempotencyKey());
        sendFile(file, outcome -> {
            if (outcome.countCommittedRows() > 0 && !losesRecords && sharesHold(original, outcome)) {
                audit.recordAmendment(original.getIdempotencyKey());
            }
        });
    }

    /** A row that replaces a failed payout after the release joins no hold of its original. */
    private boolean sharesHold(PayoutRequest original, Outcome amendment) {
        PayoutModel stored = cluster.getMonitor().findPayout(original.getIdempotencyKey());
        return stored != null
                && stored.getEvidence().hasHold()
                && stored.getEvidence()
                        .getHold()
                        .equals(amendment.reply().getFile().getHold());
    }

    private void sendFile(PayFile file, Consumer<Outcome> onComplete) {
        if (random.drawChance(0.3)) {
            clients.createSession(random.nextBoolean() ? Site.EAST : Site.WEST)
                    .submitFileRows(file.rows(), false, _ -> {});
        } else {
            int fileRowCount = file.rows().size();
            createClient(file)
                    .killAfterRows(random.drawChance(0.3) ? random.nextInt(fileRowCount) : fileRowCount)
                    .payFile(onComplete);
        }
    }

    private PayFileClient createClient(PayFile file) {
        return new PayFileClient(clients, operator, file).setEmployerSettings(STRICT_SETTINGS);
    }

    /** The cancellation may miss shards. */
    private void cancelRun(Run run) {
        run.isCancelled = true;
        run.isUnchanged = false;
        cluster.getShards().stream()
                .filter(_ -> random.drawChance(0.8))
                .forEach(shard -> cancellations.cancelPayRun(shard, run.id, _ -> {}));
    }

    /** It is always the same witness, because two fast clocks may release a run early. */
    private void stepClock() {
        Machine witness = cluster.getMachines(ProcessKind.WITNESS).getFirst();
        if (witness.isRunning() && witness.getLoop().getWallClockOffsetMs() < CLOCK_ERROR_MS) {
            witness.getLoop().stepWallClock(CLOCK_ERROR_MS);
        }
    }

    private void correctSlowClocks() {
        for (Machine witness : cluster.getMachines(ProcessKind.WITNESS)) {
            if (witness.isRunning() && witness.getLoop().getWallClockOffsetMs() < 0) {
                witness.getLoop().stepWallClock(-witness.getLoop().getWallClockOffsetMs());
            }
        }
    }

    /** Verifies that no fault has stranded a run: each can be submitted in full and approved, and then no payout stays held. */
    public void finishRuns() {
        if (runs.isEmpty()) {
            return;
        }
        correctSlowClocks();
        long deadlineMs = cluster.getWorld().scheduler().getNowMs() + FINISH_TIMEOUT_MS;
        List<PayFile> unpaid = new ArrayList<>(runs.stream()
                .filter(run -> run.isUnchanged)
                .map(run -> run.files.getFirst())
                .toList());
        while (!unpaid.isEmpty() || countHeldPayouts() > 0) {
            verify(
                    cluster.getWorld().scheduler().getNowMs() < deadlineMs,
                    "payday-stranded",
                    "%s payouts are held, and these files are not stored: %s",
                    countHeldPayouts(),
                    unpaid);
            cluster.<PayFileReply>awaitResult(
                    FINISH_TIMEOUT_MS, onReply -> approver.addEmployer(STRICT_EMPLOYER, STRICT_SETTINGS, onReply));
            unpaid.forEach(file -> createClient(file).payFile(outcome -> {
                if (outcome.countCommittedRows() == file.rows().size()) {
                    unpaid.remove(file);
                }
            }));
            List.of(Employers.DEFAULT, STRICT_EMPLOYER).forEach(this::approveHeldRuns);
            cluster.runFor(2_000);
        }
    }

    private void approveHeldRuns(String employer) {
        approver.listUnapprovedRuns(
                employer,
                reply -> reply.getHoldsList().stream()
                        .filter(hold -> hold.getState() == RunHoldView.State.AWAITING_APPROVAL)
                        .forEach(hold -> approver.reviewRun(
                                hold.getPayRunId(),
                                review ->
                                        review.ifPresent(rows -> approver.approveRun(rows, Approver.NAME, _ -> {})))));
    }

    private long countHeldPayouts() {
        return cluster.getShards().stream()
                .mapToLong(shard -> cluster.getPrimary(shard)
                        .getNode()
                        .getState()
                        .getHeader()
                        .getHeldCount())
                .sum();
    }
}
