package dev.payoutdb.server.node.payfiles;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Indexes the rows of cancelled runs: by destination and by account, so that they collide at any amount and age, and by split, so that a
 * correction finds them. The runs that await this are stored, so the next primary finishes the work. Each method that changes
 * anything must run in a task of {@link HomeRows}.
 */
final class CancellationIndexer {
    private final PayFileBook book;
    private final ClaimIndex index;
    private final Corrections corrections;
    private final RunningSeals seals;
    private final WageImport wageImport;
    private final Homes homes;
    private final Map<String, List<Runnable>> waitersByRun;

    CancellationIndexer(Homes homes, PayFileBook book, ClaimIndex index, Corrections corrections, RunningSeals seals) {
        this.homes = homes;
        waitersByRun = homes.indexWaitersByRun;
        this.book = book;
        this.index = index;
        this.corrections = corrections;
        this.seals = seals;
        wageImport = homes.wageImport;
    }

    static void resumeIndexing(Homes homes) {
        homes.getShardRow()
                .getUnindexedPayRunIdsList()
                .forEach(payRunId -> homes.getHomeOf(payRunId).cancellations().indexRun(payRunId, () -> {}));
    }

    /** Calls {@code onIndexed} in the task that completes the index. */
    void cancelRun(String payRunId, Attribution requester, Runnable onIndexed) {
        book.updateRun(payRunId, run -> run.setCancelledBy(run.hasCancelledBy() ? run.getCancelledBy() : requester));
        homes.holds.cancelRun(payRunId, requester);
        indexRun(payRunId, onIndexed);
    }

    /** Has no effect on a run that is not cancelled. */
    void closeRun(String payRunId, String correctedBy) {
        book.updateRun(payRunId, run -> {
            if (run.hasCancelledBy() && !run.getClosuresList().contains(correctedBy)) {
                run.addClosures(correctedBy);
            }
        });
    }

    void indexIfCancelled(String payRunId) {
        StoredRunFiles run = book.getRun(payRunId);
        if (run.hasCancelledBy() && run.getIndexedFileNumber() != run.getLastFileNumber()) {
            indexRun(payRunId, () -> {});
        }
    }

    boolean isIndexed(String payRunId) {
        return book.getRun(payRunId).hasCancelledBy() && !waitersByRun.containsKey(payRunId);
    }

    /** Calls {@code callback} in a task once none of {@code payRunIds} is being indexed, or at once. */
    void awaitIndexed(List<String> payRunIds, Runnable callback) {
        payRunIds.stream()
                .filter(waitersByRun::containsKey)
                .findFirst()
                .ifPresentOrElse(
                        payRunId ->
                                requireNonNull(waitersByRun.get(payRunId)).add(() -> awaitIndexed(payRunIds, callback)),
                        callback);
    }

    private void indexRun(String payRunId, Runnable onIndexed) {
        List<Runnable> waiters = waitersByRun.computeIfAbsent(payRunId, _ -> new ArrayList<>());
        waiters.add(onIndexed);
        if (waiters.size() > 1) {
            return;
        }
        if (!homes.getShardRow().getUnindexedPayRunIdsList().contains(payRunId)) {
            homes.updateShardRow(shard -> shard.addUnindexedPayRunIds(payRunId));
            book.updateEmployer(employer -> employer.setHasAccountClaims(true));
        }
        // The known files come first, because the import waits for every shard.
        indexNewFiles(payRunId, () -> {
            if (mayLackPayouts(book.getRun(payRunId))) {
                wageImport.importRun(payRunId, () -> indexNewFiles(payRunId, () -> finishRun(payRunId)));
            } else {
                finishRun(payRunId);
            }
        });
    }

    private boolean mayLackPayouts(StoredRunFiles run) {
        return wageImport.hasLostFiles() && (run.getHasUnlistedKeys() || run.getDeclaredKeyCount() == 0);
    }

    private void indexNewFiles(String payRunId, Runnable onComplete) {
        StoredRunFiles run = book.getRun(payRunId);
        if (run.getIndexedFileNumber() == run.getLastFileNumber()) {
            onComplete.run();
            return;
        }
        indexFiles(run.getLastFileNumber(), run.getIndexedFileNumber(), () -> {
            book.updateRun(payRunId, changed -> changed.setIndexedFileNumber(run.getLastFileNumber()));
            indexNewFiles(payRunId, onComplete);
        });
    }

    /** Indexes {@code fileNumber} and the run's earlier files, back to {@code indexedNumber}. */
    private void indexFiles(long fileNumber, long indexedNumber, Runnable onComplete) {
        if (fileNumber == indexedNumber) {
            onComplete.run();
            return;
        }
        book.visitPages(
                fileNumber,
                page -> page.getRowsList().forEach(row -> indexRow(row, fileNumber)),
                () -> indexFiles(book.getFile(fileNumber).getPreviousFileNumber(), indexedNumber, onComplete));
    }

    private void indexRow(WageClaim row, long fileNumber) {
        WageClaim claim = row.toBuilder().setFileNumber(fileNumber).build();
        corrections.addOriginal(claim);
        // A seal that has passed this destination has not seen the cancellation.
        index.addCancelled(claim).forEach(other -> seals.findSeal(other).ifPresent(FileSeal::restart));
        index.addCancelled(WageClaims.locateByAccount(claim));
        book.getRows().allowCommit();
    }

    private void finishRun(String payRunId) {
        List<String> remainingIds = homes.getShardRow().getUnindexedPayRunIdsList().stream()
                .filter(other -> !other.equals(payRunId))
                .toList();
        homes.updateShardRow(shard -> shard.clearUnindexedPayRunIds().addAllUnindexedPayRunIds(remainingIds));
        requireNonNull(waitersByRun.remove(payRunId)).forEach(Runnable::run);
    }
}
