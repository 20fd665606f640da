package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.ReleaseTimes;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.RunApproval;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.protocol.Scope;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * A home shard's decisions about held runs: files join a hold, and an approval and the witnesses' clocks release it, unless a cancellation
 * comes first. Each method that changes anything must run in a task of {@link HomeRows}.
 */
final class Holds {
    private static final long CHECK_INTERVAL_MS = 100;
    private static final long OVERDUE_AFTER_MS = 60_000;
    private static final int REPORTED_RUN_COUNT = 3;

    /** Each admission waits for the release of these runs. */
    private static final int DUE_RUNS_PER_SCAN = 500;

    /**
     * What an admitted file adds to its run's hold.
     *
     * @param awaitsResume it opens a hold only because its employer's threshold may be lost
     */
    record HeldFile(
            PaySchedule schedule,
            ReleaseTimes.ReleaseTime time,
            boolean needsApproval,
            boolean awaitsResume,
            List<String> submitters,
            long rowCount,
            Map<String, Long> amountsByCurrency,
            List<Amendments.Amendment> amendments) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final HomeRows rows;
    private final HoldBook book;
    private final HoldServer server;
    private final ReleaseCheck releaseCheck;
    private final Amendments amendments;
    private final ProvisionalHolds provisionalHolds;
    private final BooleanSupplier mayDecide;
    private final WageImport wageImport;
    private final SequencedSet<HoldQuery.Question> unknownHolds = new LinkedHashSet<>();
    private long lastHoldId;
    /** No applied key of the index of due times precedes this one. Scans begin here, after the tombstones. */
    private ByteString dueCursor = HoldBook.DUE_START;
    /** No run of that index is due before this time. */
    private long nextDueAtMs;

    private boolean mayHaveOverdueRuns = true;

    /**
     * @param mayDecide tells whether the shard has every file and cancellation that it can get
     */
    Holds(Homes homes, Scope scope, CommitLog commitLog, BooleanSupplier mayDecide) {
        context = homes.context;
        this.scope = scope;
        this.commitLog = commitLog;
        rows = homes.rows;
        this.mayDecide = mayDecide;
        wageImport = homes.wageImport;
        book = new HoldBook(rows, context.getState(), wageImport::getRequiredEpoch);
        amendments = new Amendments(homes, scope, book);
        provisionalHolds = new ProvisionalHolds(homes, scope, book, mayDecide);
        server = new HoldServer(context, commitLog, rows, book, amendments, this::importHold);
        releaseCheck = new ReleaseCheck(homes, scope, commitLog);
    }

    void start() {
        releaseCheck.start();
        provisionalHolds.start();
        scope.schedule(CHECK_INTERVAL_MS, this::releaseDueRuns);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    HoldBook getBook() {
        return book;
    }

    HoldServer getServer() {
        return server;
    }

    Amendments getAmendments() {
        return amendments;
    }

    ProvisionalHolds getProvisionalHolds() {
        return provisionalHolds;
    }

    CommitLog getCommitLog() {
        return commitLog;
    }

    /** A shard has payouts of a hold that is lost, and that the rebuild may not find, because it reads only recent payouts. */
    private void importHold(HoldQuery.Question question) {
        if (unknownHolds.add(question) && unknownHolds.size() == 1) {
            importNextHold();
        }
    }

    /** The rebuild goes first, and finds most of them. */
    private void importNextHold() {
        if (unknownHolds.isEmpty()) {
            return;
        }
        if (!mayDecide.getAsBoolean()) {
            scope.schedule(CHECK_INTERVAL_MS, this::importNextHold);
            return;
        }
        HoldQuery.Question next = unknownHolds.getFirst();
        Runnable finish = () -> {
            unknownHolds.remove(next);
            importNextHold();
        };
        rows.queueTask(1, () -> {
            if (HoldBook.hasId(book.getHold(next.getPayRunId()), next.getHoldId())) {
                finish.run();
            } else {
                wageImport.importRun(next.getPayRunId(), finish);
            }
        });
    }

    /**
     * Adds {@code file} to the open hold of its run, which voids an approval, or opens a hold.
     *
     * @param holdId the ID in the file's payouts if it is rebuilt, and otherwise 0
     */
    void holdFile(PayFileBook files, StoredPayFile.Builder file, long holdId, HeldFile added) {
        String payRunId = file.getDeclaration().getPayRunId();
        if (!files.getEmployer().getHasHolds()) {
            files.updateEmployer(employer -> employer.setHasHolds(true));
        }
        StoredRunFiles run = files.getRun(payRunId);
        files.updateRun(
                payRunId,
                changed -> changed.setHasHold(true)
                        .setPayTimeMs(Math.max(run.getPayTimeMs(), added.time().releaseAtMs())));
        StoredRunHold before = book.getHold(payRunId);
        StoredRunHold.Builder hold = before.getOpenIdsCount() > 0
                ? before.toBuilder()
                : StoredRunHold.newBuilder()
                        .addAllReleases(before.getReleasesList())
                        .addAllAmendedKeys(before.getAmendedKeysList());
        long id = holdId != 0 ? holdId : hold.getOpenIdsCount() > 0 ? hold.getOpenIds(0) : createHoldId();
        if (!hold.getOpenIdsList().contains(id)) {
            hold.addOpenIds(id);
        }
        if (added.time().releaseAtMs() > hold.getReleaseAtMs()) {
            hold.setSchedule(added.schedule())
                    .setReleaseAtMs(added.time().releaseAtMs())
                    .setEffectiveDate(added.time().effectiveDate());
        }
        if (run.hasCancelledBy()) {
            hold.setCancelledBy(run.getCancelledBy());
            rows.awaitCommit(() -> server.announceHolds(List.of(id), false));
        }
        hold.setAwaitsResume((hold.getAwaitsResume() || added.awaitsResume()) && !added.needsApproval());
        if (added.awaitsResume()) {
            rows.awaitCommit(provisionalHolds::recordNewHold);
        }
        file.setHold(PayoutHold.newBuilder()
                        .setId(id)
                        .setAwaitsResume(hold.getAwaitsResume())
                        .setReleaseAtMs(hold.getReleaseAtMs())
                        .setMovedPayDate(added.time().getMovedDate(added.schedule())))
                .setPreviousHeldFileNumber(hold.getLastFileNumber());
        byte[] filesHash = Hashing.sha256()
                .hashBytes(
                        hold.getFilesHash().concat(file.getId().toByteString()).toByteArray())
                .asBytes();
        hold.setFilesHash(ByteString.copyFrom(filesHash))
                .setLastFileNumber(file.getId().getNumber())
                .setNeedsApproval(hold.getNeedsApproval() || added.needsApproval())
                .clearApproval();
        addRows(hold, added);
        putHold(payRunId, before, hold);
    }

    private static void addRows(StoredRunHold.Builder hold, HeldFile added) {
        added.submitters().stream()
                .filter(submitter -> !hold.getSubmittersList().contains(submitter))
                .forEach(hold::addSubmitters);
        hold.setRowCount(hold.getRowCount() + added.rowCount());
        added.amountsByCurrency().forEach((currency, amount) -> addAmount(hold, currency, amount));
        added.amendments().forEach(amendment -> hold.addPendingAmendments(amendment.toPending()));
    }

    static void addAmount(StoredRunHold.Builder hold, String currency, long amount) {
        hold.putAmountsByCurrency(
                currency, LongMath.saturatedAdd(hold.getAmountsByCurrencyOrDefault(currency, 0), amount));
    }

    private long createHoldId() {
        if (lastHoldId == 0) {
            lastHoldId =
                    HoldIds.createCounter(context.shard(), context.environment().createRandomId());
        }
        return ++lastHoldId;
    }

    @CanIgnoreReturnValue
    StoredRunHold putHold(String payRunId, StoredRunHold before, StoredRunHold.Builder changed) {
        StoredRunHold hold = book.putHold(payRunId, before, changed);
        if (HoldBook.isWaiting(hold) && hold.getReleaseAtMs() != 0) {
            // Only an applied key can be scanned.
            rows.awaitCommit(() -> {
                nextDueAtMs = Math.min(nextDueAtMs, hold.getReleaseAtMs());
                dueCursor = Collections.min(
                        List.of(dueCursor, HoldBook.getDueKey(hold.getReleaseAtMs(), payRunId)),
                        ByteString.unsignedLexicographicalComparator());
            });
        }
        return hold;
    }

    void cancelRun(String payRunId, Attribution requester) {
        StoredRunHold hold = book.getHold(payRunId);
        if (hold.getLastFileNumber() != 0 && !hold.hasCancelledBy()) {
            putHold(payRunId, hold, hold.toBuilder().setCancelledBy(requester));
            rows.awaitCommit(() -> server.announceHolds(hold.getOpenIdsList(), false));
        }
    }

    /** Records {@code request} if it names the present digest, and releases the run if that is due. It is safe to repeat. */
    PayFileReply.Builder approveRun(RunApproval request) {
        String payRunId = request.getPayRunId();
        StoredRunHold hold = book.getHold(payRunId);
        if (hold.getLastFileNumber() == 0) {
            return PayFileReplies.createError(
                    PayFileReply.Error.Code.NOT_FOUND, "", "No file of this pay run was held.");
        }
        if (hold.hasCancelledBy() || !hold.getApproval().getDigest().equals(request.getDigest())) {
            Optional<String> refusal = findApprovalRefusal(hold, request);
            if (refusal.isPresent()) {
                return PayFileReplies.createError(PayFileReply.Error.Code.PRECONDITION_FAILED, "", refusal.get());
            }
            StoredRunHold.Builder approved = hold.toBuilder()
                    .setApproval(StoredRunHold.Approval.newBuilder()
                            .setDigest(request.getDigest())
                            .setApprovedBy(request.getApprovedBy())
                            .setApprovedAtMs(commitLog.getEstimatedTimeMs()));
            hold = hold.getReleaseAtMs() <= commitLog.getWitnessTimeMs()
                    ? releaseHold(payRunId, hold, approved, true)
                    : putHold(payRunId, hold, approved);
        }
        return PayFileReply.newBuilder().addHolds(HoldBook.createView(payRunId, hold));
    }

    private static Optional<String> findApprovalRefusal(StoredRunHold hold, RunApproval request) {
        if (!HoldBook.isWaiting(hold)) {
            return Optional.of(
                    hold.hasCancelledBy() ? "The pay run is cancelled." : "The pay run is released already.");
        }
        if (hold.getSubmittersList().contains(request.getApprovedBy().getActor())) {
            return Optional.of("The credential %s has submitted rows of this pay run, so another one must approve it."
                    .formatted(request.getApprovedBy().getActor()));
        }
        return request.getDigest().equals(HoldBook.computeDigest(hold))
                ? Optional.empty()
                : Optional.of(
                        "The digest is not that of the held rows. They have changed, or the home shard has lost records. Review the rows again.");
    }

    /** Releases {@code hold}, which is due, and awaits no approval. */
    void releaseHold(String payRunId, StoredRunHold hold) {
        releaseHold(payRunId, hold, hold.toBuilder(), false);
    }

    private StoredRunHold releaseHold(
            String payRunId, StoredRunHold before, StoredRunHold.Builder hold, boolean isApproval) {
        for (long holdId : before.getOpenIdsList()) {
            StoredRunHold.Release.Builder release = StoredRunHold.Release.newBuilder()
                    .setHoldId(holdId)
                    .setReleasedAtMs(commitLog.getEstimatedTimeMs());
            hold.addReleases(hold.hasApproval() ? release.setApproval(hold.getApproval()) : release);
        }
        rows.awaitCommit(() -> server.announceHolds(before.getOpenIdsList(), isApproval));
        releaseCheck.addRun(payRunId);
        return putHold(payRunId, before, hold.clearOpenIds());
    }

    /** Handles one page of the due runs at a time. The index is stored, so the next primary finishes the rest. */
    private void releaseDueRuns() {
        List<ByteString> dueKeys = nextDueAtMs <= commitLog.getWitnessTimeMs()
                        && context.getState().permits(ShardOperation.READ_ROWS)
                ? scanDueKeys()
                : List.of();
        if (dueKeys.isEmpty() || !mayDecide.getAsBoolean()) {
            scope.schedule(CHECK_INTERVAL_MS, this::releaseDueRuns);
            return;
        }
        List<ByteString> holdKeys = dueKeys.stream()
                .map(key -> HoldBook.getHoldKey(HoldBook.parseDueRunId(key)))
                .toList();
        rows.readAhead(holdKeys, () -> {
            for (List<ByteString> page : Lists.partition(dueKeys, WageClaims.PAGE_ROW_COUNT)) {
                rows.queueTask(page.size(), () -> page.forEach(this::releaseIfDue));
            }
            rows.queueTask(1, () -> rows.awaitCommit(this::releaseDueRuns));
        });
    }

    private List<ByteString> scanDueKeys() {
        List<ByteString> keys = List.copyOf(rows.scanAppliedRows(dueCursor, HoldBook.DUE_END, DUE_RUNS_PER_SCAN)
                .keySet());
        dueCursor = keys.isEmpty() ? HoldBook.DUE_END : keys.getFirst();
        nextDueAtMs = keys.isEmpty() ? Long.MAX_VALUE : HoldBook.parseDueTimeMs(dueCursor);
        long nowMs = commitLog.getWitnessTimeMs();
        return keys.stream()
                .takeWhile(key -> HoldBook.parseDueTimeMs(key) <= nowMs)
                .toList();
    }

    private void releaseIfDue(ByteString dueKey) {
        String payRunId = HoldBook.parseDueRunId(dueKey);
        StoredRunHold hold = book.getHold(payRunId);
        if (!HoldBook.isWaiting(hold)
                || hold.getReleaseAtMs() != HoldBook.parseDueTimeMs(dueKey)
                || !mayDecide.getAsBoolean()) {
            return;
        }
        if (HoldBook.awaitsApproval(hold)) {
            book.deleteDueKey(dueKey);
            book.markOverdue(payRunId);
            rows.awaitCommit(() -> mayHaveOverdueRuns = true);
        } else {
            releaseHold(payRunId, hold);
        }
    }

    private void reportConditions(Conditions.Sink sink) {
        if (!context.getState().permits(ShardOperation.READ_ROWS)) {
            return;
        }
        List<String> overdueIds = mayHaveOverdueRuns ? book.listOverdueRuns(REPORTED_RUN_COUNT) : List.of();
        mayHaveOverdueRuns = !overdueIds.isEmpty();
        if (mayHaveOverdueRuns) {
            sink.add(
                    "pay_runs_overdue",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Pay runs are past their release time, and await an approval. The first are: %s."
                            .formatted(describeRuns(overdueIds)),
                    "Have each approved or cancelled. 'payoutdb pay-run held' lists an employer's.");
        }
        if (!releaseCheck.getIncompleteRunIds().isEmpty()) {
            sink.add(
                    "pay_runs_incomplete",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Released pay runs have admitted rows that were never submitted. The first are: %s."
                            .formatted(describeRuns(releaseCheck.getIncompleteRunIds())),
                    "Run each one's file again, or cancel the run. 'payoutdb pay-run show' counts the missing rows.");
        }
        // The time is 0 until the first scan.
        if (nextDueAtMs != 0 && nextDueAtMs < commitLog.getEstimatedTimeMs() - OVERDUE_AFTER_MS) {
            sink.add(
                    "releases_delayed",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "A pay run was due at %s, and is not released.".formatted(Instant.ofEpochMilli(nextDueAtMs)),
                    "A release needs the clocks of two witnesses, so check those. After a restore or a forced failover, it also needs every shard.");
        }
    }

    private static String describeRuns(List<String> payRunIds) {
        return String.join(
                ", ",
                Lists.transform(
                        payRunIds,
                        id -> "%s of the employer %s".formatted(Employers.toLocalId(id), Employers.parseEmployer(id))));
    }
}
