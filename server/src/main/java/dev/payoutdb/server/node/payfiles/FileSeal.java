package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.server.node.payfiles.WageClient.Question;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a file page by page, and admits or refuses it in one record. Each page adds its claims to the index, so of two
 * concurrent seals with a common wage, at least one sees the other. The younger then waits for the older, and begins a new
 * attempt. So the oldest seal is never delayed, and seals without a common wage or run do not wait.
 *
 * <p>A dry run and a seal apply the same checks, none of which changes another shard. Only a seal that has passed them all claims its
 * amendments' keys and its {@link PaymentClaims}.
 *
 * <p>A failover ends the attempt, whose claims then count for nothing. The client's next request begins another.
 */
final class FileSeal {
    /** The rows whose key lookups or payment claims share one round trip. */
    private static final int BATCH_ROW_COUNT = 16 * WageClaims.PAGE_ROW_COUNT;

    private final Home home;
    private final PayFileBook book;
    private final long fileNumber;
    private final long order;
    private final PayFileRequest.Seal request;
    private final Consumer<PayFileReply> onCommitted;
    private final List<FileSeal> waitingSeals = new ArrayList<>();

    /** An attempt has passed every check, so the next may claim the payments of the rows that the file corrects. */
    private boolean mayClaimOriginals;

    /** Null while this seal waits, and after its end. */
    private @Nullable Attempt attempt;

    /** @param order is lower for an older seal */
    FileSeal(Home home, long fileNumber, long order, PayFileRequest.Seal request, Consumer<PayFileReply> onCommitted) {
        this.home = home;
        book = home.book();
        this.fileNumber = fileNumber;
        this.order = order;
        this.request = request;
        this.onCommitted = onCommitted;
    }

    boolean hasAdded(WageClaim claim) {
        return attempt != null && attempt.file.getAttempt() == claim.getAttempt();
    }

    boolean isDryRun() {
        return request.getDryRun();
    }

    /** Discards the running attempt, if there is one, and queues the next. */
    void restart() {
        Attempt next = new Attempt();
        attempt = next;
        next.queueStep(1, next::begin);
    }

    /** Makes the younger of the two seals wait for the older. */
    void orderWith(FileSeal other) {
        FileSeal older = order < other.order ? this : other;
        FileSeal younger = order < other.order ? other : this;
        if (!isDryRun() && !other.isDryRun() && younger.attempt != null) {
            younger.attempt = null;
            older.waitingSeals.add(younger);
        }
    }

    private void finish(PayFileReply.Builder reply) {
        attempt = null;
        home.seals().removeSeal(book.getFile(fileNumber));
        waitingSeals.forEach(FileSeal::restart);
        book.getRows().awaitCommit(() -> onCommitted.accept(reply.build()));
    }

    private void fail(Code code, String field, String message) {
        book.putFile(book.getFile(fileNumber).toBuilder().setState(State.REFUSED));
        finish(PayFileReplies.createError(code, field, message));
    }

    private final class Attempt implements RowCheck.Attempt {
        private final SealTally tally = new SealTally(book);
        private final PageReader pages = new PageReader(book, fileNumber);
        private StoredPayFile file = StoredPayFile.getDefaultInstance();
        private StoredRunFiles run = StoredRunFiles.getDefaultInstance();
        private boolean hasAccountClaims;
        private boolean hasUnclaimedOriginals;
        private final FileHold hold = new FileHold(home, book.getFile(fileNumber));
        private final UnpayableRows unpayableRows = new UnpayableRows(home, book.getFile(fileNumber), hold);

        @Override
        public StoredPayFile getFile() {
            return file;
        }

        @Override
        public StoredRunFiles getRun() {
            return run;
        }

        @Override
        public boolean hasAccountClaims() {
            return hasAccountClaims;
        }

        @Override
        public FileHold getHold() {
            return hold;
        }

        @Override
        public boolean hasConfirmation() {
            return !request.getConfirmation().isEmpty();
        }

        @Override
        public void reportOverlap(WageClaim tentative) {
            home.seals().findSeal(tentative).ifPresent(FileSeal.this::orderWith);
        }

        private boolean isCurrent() {
            return equals(attempt);
        }

        private void queueStep(int rowCount, Runnable step) {
            book.getRows().queueTask(rowCount, () -> {
                if (isCurrent()) {
                    step.run();
                }
            });
        }

        private void begin() {
            StoredPayFile stored = book.getFile(fileNumber);
            run = book.getRun(stored.getDeclaration().getPayRunId());
            hasAccountClaims = book.getEmployer().getHasAccountClaims();
            file = book.putFile(stored.toBuilder()
                    .setState(State.COMPARING)
                    .setAttempt(stored.getAttempt() + 1)
                    .setAccountIndexedAttempt(stored.getAttempt() + 1)
                    .setFollowsLoss(home.homes().wageImport.followsLoss())
                    .clearFindingCount()
                    .clearFindingPageCount()
                    .clearConfirmation());
            // Two first files of one run share no wage, and must not both pass.
            home.seals().listDeclaredSeals(file).stream()
                    .filter(other -> other.order < order)
                    .forEach(FileSeal.this::orderWith);
            queueNextPage();
        }

        private void queueNextPage() {
            pages.readNextPage(rows -> queueStep(rows.size(), () -> {
                if (tally.getRowCount() == 0
                        && !rows.isEmpty()
                        && rows.getFirst().hasSchedule()) {
                    hold.resolveSchedule(
                            rows.getFirst().getSchedule(),
                            () -> queueStep(rows.size(), () -> {
                                file = book.putFile(
                                        book.getFile(fileNumber).toBuilder().setReleaseAtMs(hold.getReleaseAtMs()));
                                matchPage(rows);
                            }));
                } else {
                    matchPage(rows);
                }
            }));
        }

        private void matchPage(List<WageClaim> rows) {
            int firstIndex = tally.getRowCount();
            if (rows.isEmpty() || firstIndex + rows.size() > file.getRowCount()) {
                fail(
                        Code.PRECONDITION_FAILED,
                        "row_count",
                        "The uploads leave a gap or overlap at row_index=%d. Declare the file again."
                                .formatted(firstIndex));
                return;
            }
            List<RowCheck> checks = IntStream.range(0, rows.size())
                    .mapToObj(offset -> new RowCheck(home, this, firstIndex + offset, rows.get(offset)))
                    .toList();
            List<Question> questions = new ArrayList<>();
            for (RowCheck check : checks) {
                questions.addAll(check.createChainQuestions());
                book.getRows().allowCommit();
            }
            questions.addAll(unpayableRows.createReplayQuestions(rows));
            askShards(questions, () -> {
                if (!failIfRefused(unpayableRows.findCreationRefusal())) {
                    comparePage(checks);
                }
            });
        }

        private void comparePage(List<RowCheck> checks) {
            List<Question> questions = new ArrayList<>();
            for (RowCheck check : checks) {
                if (!isCurrent()) {
                    return;
                }
                check.compareAndClaim();
                book.getRows().allowCommit();
                questions.addAll(unpayableRows.createKeyQuestions(check));
                if (!check.getFindings().getCollisions().isEmpty()) {
                    check.getFindings()
                            .streamKeyLookups()
                            .forEach(lookup -> questions.add(new Question(
                                    lookup, result -> check.getFindings().receiveKeyResult(lookup, result))));
                }
            }
            askShards(
                    questions,
                    () -> claimOriginals(checks, () -> {
                        tally.addPage(fileNumber, checks);
                        hold.addPage(checks);
                        unpayableRows.addPage(checks);
                        if (tally.getRowCount() < file.getRowCount()) {
                            queueNextPage();
                        } else {
                            decide();
                        }
                    }));
        }

        /** Only a payout, or a claim that no data loss has taken, keeps another employer from paying a row that this file corrects. */
        private void claimOriginals(List<RowCheck> checks, Runnable next) {
            List<WageClaim> originals = checks.stream()
                    .flatMap(RowCheck::streamUnsubmittedOriginals)
                    .toList();
            if (originals.isEmpty()) {
                next.run();
                return;
            }
            Consumer<Set<WageClaim>> onAnswered = foreignPayments -> queueStep(originals.size(), () -> {
                checks.forEach(check -> check.receiveForeignPayments(foreignPayments));
                next.run();
            });
            if (mayClaimOriginals) {
                home.shards().claimStoppedPayments(originals, onAnswered, this::reportUnavailable);
            } else {
                hasUnclaimedOriginals = true;
                home.shards().checkPayments(originals, onAnswered, this::reportUnavailable);
            }
        }

        private void askShards(List<Question> questions, Runnable next) {
            if (!isCurrent()) {
                return;
            }
            if (questions.isEmpty()) {
                next.run();
                return;
            }
            home.shards()
                    .lookUp(
                            questions,
                            deliverResults -> queueStep(questions.size(), () -> {
                                deliverResults.run();
                                if (isCurrent()) {
                                    next.run();
                                }
                            }),
                            this::reportUnavailable);
        }

        private void reportUnavailable(int shard) {
            queueStep(
                    1,
                    () -> fail(
                            Code.SHARD_UNAVAILABLE,
                            "",
                            "Shard %d is unavailable, and the comparison needs its payouts.".formatted(shard)));
        }

        private boolean failIfRefused(Optional<FileHold.Refusal> refusal) {
            refusal.ifPresent(found -> fail(found.code(), found.field(), found.message()));
            return refusal.isPresent();
        }

        private void decide() {
            PayFileDeclaration declared = file.getDeclaration();
            Optional<String> mismatch = tally.findControlMismatch(declared.getControlTotal());
            if (mismatch.isPresent()) {
                fail(Code.PRECONDITION_FAILED, "control_total", mismatch.get());
                return;
            }
            if (failIfRefused(hold.findRefusal())) {
                return;
            }
            StoredPayFile.Builder result = book.getFile(fileNumber).toBuilder();
            tally.writeResult(result, run);
            boolean isConfirmed = !result.getConfirmation().isEmpty()
                    && result.getConfirmation().equals(request.getConfirmation());
            if (result.getFindingCount() > 0 && !isConfirmed) {
                result.setState(State.REFUSED);
                // Added rows may be one part of a run whose next part is not declared, as from the SDK.
                // A period or a corrected run would expose that part's changed amounts by itself.
                if (file.getOrigin() == Origin.IMPLICIT
                        || (declared.getAddRows()
                                && !isDryRun()
                                && !run.hasPeriod()
                                && run.getCorrectsCount() == 0
                                && !declared.getPayRunId().isEmpty())) {
                    book.updateRun(declared.getPayRunId(), changed -> changed.setBlockingFile(file.getId()));
                }
            } else if (isBlocked()) {
                result.setState(State.REFUSED);
            } else {
                if (!failIfRefused(findRowRefusal())) {
                    checkHeldKeys(() -> checkPayments(() -> claimAndAdmit(result)));
                }
                return;
            }
            finish(PayFileReply.newBuilder().setFile(book.putFile(result)));
        }

        private Optional<FileHold.Refusal> findRowRefusal() {
            return unpayableRows.findRefusal().or(hold::findRivalAmendment);
        }

        private void checkPayments(Runnable onUnclaimed) {
            if (hold.requiresPayableRows() && (needsPaymentClaims() || hold.needsHold())) {
                visitBatches(
                        0,
                        new ArrayList<>(),
                        (rows, next) -> home.shards()
                                .checkPayments(rows, refuseForeignPayments(rows, next), this::reportUnavailable),
                        onUnclaimed);
            } else {
                onUnclaimed.run();
            }
        }

        private void checkHeldKeys(Runnable onUnused) {
            if (hold.needsKeyLookups()) {
                visitBatches(0, new ArrayList<>(), this::lookUpKeys, onUnused);
            } else {
                onUnused.run();
            }
        }

        private void lookUpKeys(List<WageClaim> rows, Runnable onUnused) {
            Set<WageClaim> usedRows = new HashSet<>();
            List<Question> questions = new ArrayList<>();
            for (WageClaim row : rows) {
                for (Subject subject : List.of(Subject.PAYOUT_OUTSIDE_RUN, Subject.FOREIGN_KEY_CLAIM)) {
                    Lookup lookup = Lookup.newBuilder()
                            .setSubject(subject)
                            .setIdempotencyKey(row.getIdempotencyKey())
                            .setAccountId(row.getAccountId())
                            .setPayRunId(file.getDeclaration().getPayRunId())
                            .build();
                    questions.add(new Question(lookup, result -> {
                        if (result.getFound()) {
                            usedRows.add(row);
                        }
                    }));
                }
            }
            askShards(
                    questions,
                    () -> refuseUsedRows(
                            rows, usedRows, "belongs to another account or to a payout outside the run", onUnused));
        }

        private void refuseUsedRows(List<WageClaim> rows, Set<WageClaim> usedRows, String cause, Runnable onNone) {
            if (usedRows.isEmpty() || !hold.requiresPayableRows()) {
                onNone.run();
            } else {
                failIfRefused(Optional.of(UnpayableRows.createUsedKeyRefusal(
                        rows.stream().filter(usedRows::contains).toList(), cause)));
            }
        }

        private void claimAndAdmit(StoredPayFile.Builder result) {
            Runnable admit = () -> {
                // The run may have been released, or held, while other shards were asked.
                if (!failIfRefused(hold.findRefusal().or(this::findRowRefusal))) {
                    admitFile(result);
                }
            };
            if (isDryRun()) {
                finish(PayFileReply.newBuilder().setFile(book.putFile(result.setState(State.PASSED))));
            } else if (hasUnclaimedOriginals) {
                mayClaimOriginals = true;
                restart();
            } else if (needsPaymentClaims()) {
                claimAmendments(() -> visitBatches(0, new ArrayList<>(), this::claimPayments, admit));
            } else {
                admit.run();
            }
        }

        /** The router claims the payments of an implicit file before it writes any, but it reserves no key. */
        private boolean needsPaymentClaims() {
            return file.getId().getEmployer().isEmpty()
                    ? hold.needsHold()
                    : file.getOrigin() == Origin.DECLARED
                            || !hold.getAmendments().isEmpty();
        }

        /** An amendment is reviewed in place of its original, so nothing may take its key or payment after the admission. */
        private void claimAmendments(Runnable onClaimed) {
            List<WageClaim> amendments = hold.getAmendments();
            if (amendments.isEmpty()) {
                onClaimed.run();
                return;
            }
            Runnable claimPayments = () -> home.shards()
                    .claimStoppedPayments(
                            amendments,
                            refuseConflicts("It was sent under another employer. Give it another key.", onClaimed),
                            this::reportUnavailable);
            home.shards()
                    .claimKeys(
                            amendments,
                            refuseConflicts("Another account has its key.", claimPayments),
                            this::reportUnavailable);
        }

        private Consumer<Set<WageClaim>> refuseConflicts(String cause, Runnable onNone) {
            return conflicts -> queueStep(1, () -> {
                if (!failIfRefused(hold.getAmendments().stream()
                        .filter(conflicts::contains)
                        .findFirst()
                        .map(row -> UnpayableRows.createReplacementRefusal(row, cause)))) {
                    onNone.run();
                }
            });
        }

        private void claimPayments(List<WageClaim> rows, Runnable onClaimed) {
            home.shards().claimPayments(rows, refuseForeignPayments(rows, onClaimed), this::reportUnavailable);
        }

        private Consumer<Set<WageClaim>> refuseForeignPayments(List<WageClaim> rows, Runnable onNone) {
            return conflicts ->
                    queueStep(1, () -> refuseUsedRows(rows, conflicts, "was sent under another employer", onNone));
        }

        /** Passes {@code batch} and the rows from {@code firstIndex} to {@code visitor}, which must call its second argument in a step. */
        private void visitBatches(
                int firstIndex,
                List<WageClaim> batch,
                BiConsumer<List<WageClaim>, Runnable> visitor,
                Runnable onComplete) {
            queueStep(WageClaims.PAGE_ROW_COUNT, () -> {
                List<WageClaim> rows = book.getPage(fileNumber, firstIndex).getRowsList();
                batch.addAll(rows);
                int nextIndex = firstIndex + rows.size();
                if (nextIndex == file.getRowCount()) {
                    visitor.accept(batch, onComplete);
                } else if (batch.size() >= BATCH_ROW_COUNT) {
                    visitor.accept(batch, () -> visitBatches(nextIndex, new ArrayList<>(), visitor, onComplete));
                } else {
                    visitBatches(nextIndex, batch, visitor, onComplete);
                }
            });
        }

        private void admitFile(StoredPayFile.Builder result) {
            String payRunId = file.getDeclaration().getPayRunId();
            result.setState(State.ADMITTED).setReleasedAtMs(home.homes().getTimeMs());
            book.updateRun(payRunId, changed -> tally.addToRun(result, changed));
            hold.holdIfNeeded(result);
            finish(PayFileReply.newBuilder().setFile(book.putFile(result)));
            home.cancellations().indexIfCancelled(payRunId);
        }

        /** The rest of a run that is sent in several requests must not pass once one part has shown a repetition. */
        private boolean isBlocked() {
            PayFileDeclaration declared = file.getDeclaration();
            return file.getOrigin() == Origin.IMPLICIT
                    && !declared.getAllowRepeatedWages()
                    && tally.hasUnknownRow()
                    && book.getRun(declared.getPayRunId()).hasBlockingFile();
        }
    }
}
