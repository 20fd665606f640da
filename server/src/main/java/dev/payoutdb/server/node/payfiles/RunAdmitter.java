package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.FindingCursor;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.RunAdmission;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Claims;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Matches one request's payouts of one run with the admitted files, and seals the unknown ones as an implicit file. */
final class RunAdmitter {
    private final Home home;
    private final PayFileBook book;
    private final PayFileRequest.Admission request;
    private final PayFileRequest.RunRows run;
    private final BooleanSupplier maySeal;
    private final Consumer<Optional<RunAdmission>> onCommitted;
    private final RunAdmission.Builder result = RunAdmission.newBuilder();
    private final List<Integer> unknownIndexes = new ArrayList<>();

    /** @param onCommitted gets no verdict if there are unknown rows, and {@code maySeal} is false */
    RunAdmitter(
            Home home,
            PayFileRequest.Admission request,
            PayFileRequest.RunRows run,
            BooleanSupplier maySeal,
            Consumer<Optional<RunAdmission>> onCommitted) {
        this.home = home;
        book = home.book();
        this.request = request;
        this.run = run;
        this.maySeal = maySeal;
        this.onCommitted = onCommitted;
    }

    void start() {
        queueLookup(0);
    }

    private void queueLookup(int firstIndex) {
        int endIndex = Math.min(run.getRowsCount(), firstIndex + WageClaims.PAGE_ROW_COUNT);
        book.getRows()
                .readAhead(
                        run.getRowsList().subList(firstIndex, endIndex).stream()
                                .map(row -> book.getManifestKey(row.getIdempotencyKey()))
                                .toList(),
                        () -> queueMatches(firstIndex, endIndex));
    }

    private void queueMatches(int firstIndex, int endIndex) {
        book.getRows().queueTask(endIndex - firstIndex, () -> {
            for (int index = firstIndex; index < endIndex; index++) {
                if (matchRow(index)
                        .filter(admitted -> !mayBePaidByLaterFile(admitted))
                        .isEmpty()) {
                    unknownIndexes.add(index);
                }
            }
            if (endIndex < run.getRowsCount()) {
                queueLookup(endIndex);
            } else if (unknownIndexes.isEmpty()) {
                finish();
            } else if (maySeal.getAsBoolean()) {
                sealUnknownRows();
            } else {
                onCommitted.accept(Optional.empty());
            }
        });
    }

    /** No seal precedes the retry of an undeclared request, which may have no payout. So it is compared again if a later file may have its wage. */
    private boolean mayBePaidByLaterFile(WageClaim admitted) {
        StoredPayFile file = book.getFile(admitted);
        return file.getOrigin() == Origin.IMPLICIT
                && home.index().readCandidates(admitted).listClaims().stream()
                        .anyMatch(other -> book.isAdmitted(other)
                                && other.getFileNumber() != admitted.getFileNumber()
                                && book.getFile(other).getReleasedAtMs() >= file.getReleasedAtMs());
    }

    /** Returns the row's claim in a file of this run. Another run's admission says nothing about this run. */
    @CanIgnoreReturnValue
    private Optional<WageClaim> matchRow(int index) {
        WageClaim row = run.getRows(index);
        Claims manifest = home.index().readManifest(row.getIdempotencyKey());
        if (manifest.live().isEmpty()) {
            return Optional.empty();
        }
        Optional<WageClaim> admitted = home.index().findAdmittedInRun(manifest, row, run.getPayRunId());
        // A refused row can still replay a correction that another run has stored.
        String replaces = admitted.or(() -> home.index().findAdmitted(manifest, row))
                .orElse(row)
                .getReplaces();
        if (replaces.equals(row.getReplaces())) {
            result.removeReplacesByIndex(index);
        } else {
            result.putReplacesByIndex(index, replaces);
        }
        if (admitted.isPresent() && book.getHold(admitted.get()).getId() != 0) {
            result.putHoldsByIndex(index, book.getHold(admitted.get()));
            if (admitted.get().getIsAmendment()) {
                result.addAmendmentIndexes(index);
            }
        }
        return admitted;
    }

    private void sealUnknownRows() {
        long fileNumber = home.createFile(
                        PayFileDeclaration.newBuilder()
                                .setPayRunId(run.getPayRunId())
                                .setAllowRepeatedWages(request.getAllowRepeatedWages())
                                .setSubmittedBy(request.getSubmittedBy()),
                        Origin.IMPLICIT)
                .getId()
                .getNumber();
        List<WageClaim> rows =
                unknownIndexes.stream().map(run::getRows).distinct().toList();
        for (List<WageClaim> page : Lists.partition(rows, WageClaims.PAGE_ROW_COUNT)) {
            book.addPage(fileNumber, book.getFile(fileNumber).getRowCount(), page);
            book.getRows().allowCommit();
        }
        home.seals()
                .startSeal(
                        home, book.getFile(fileNumber), PayFileRequest.Seal.getDefaultInstance(), this::receiveVerdict);
    }

    private void receiveVerdict(PayFileReply verdict) {
        StoredPayFile file = verdict.getFile();
        if (verdict.hasError()) {
            result.addAllRefusedIndexes(unknownIndexes).setError(verdict.getError());
        } else if (file.getState() != State.ADMITTED) {
            StoredPayFile refused = file.getFindingCount() > 0
                    ? file
                    : book.getFile(
                            book.getRun(run.getPayRunId()).getBlockingFile().getNumber());
            result.addAllRefusedIndexes(unknownIndexes).setRefusedFile(refused);
            PayFileReplies.listFindings(book, refused, FindingCursor.getDefaultInstance(), 1)
                    .getFindingsList()
                    .forEach(result::setFirstFinding);
        } else if (file.hasHold() || file.getKnownRowCount() + file.getCorrectionCount() > 0) {
            // This file, or a concurrent one, may have held rows, or admitted them as corrections.
            unknownIndexes.forEach(this::matchRow);
        }
        onCommitted.accept(Optional.of(buildResult()));
    }

    private void finish() {
        RunAdmission admission = buildResult();
        book.getRows().awaitCommit(() -> onCommitted.accept(Optional.of(admission)));
    }

    private RunAdmission buildResult() {
        StoredRunFiles files = book.getRun(run.getPayRunId());
        return (files.hasCancelledBy() ? result.setCancelledBy(files.getCancelledBy()) : result).build();
    }
}
