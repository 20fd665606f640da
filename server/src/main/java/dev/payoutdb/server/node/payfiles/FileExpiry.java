package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.StoredEmployer;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/** Deletes the files that were never admitted, and the expired claims of the others, in the order of their creation. */
final class FileExpiry {
    private static final long UNADMITTED_RETENTION_MS = 86_400_000;
    private static final long CHECK_INTERVAL_MS = 60_000;

    private final Home home;
    private final PayFileBook book;
    private final Scope scope;

    FileExpiry(Home home, Scope scope) {
        this.home = home;
        book = home.book();
        this.scope = scope;
    }

    void start() {
        scope.schedule(CHECK_INTERVAL_MS, this::queueNextFile);
    }

    private void queueNextFile() {
        book.getRows().queueTask(1, this::expireNextFile);
    }

    private void expireNextFile() {
        StoredEmployer employer = book.getEmployer();
        long abandonedNumber = employer.getAbandonedThroughNumber() + 1;
        long expiredNumber = employer.getExpiredThroughNumber() + 1;
        if (abandonedNumber <= employer.getFileCount()
                && isOlder(abandonedNumber, UNADMITTED_RETENTION_MS)
                && !home.seals().isSealing(abandonedNumber)) {
            deleteUnlessAdmitted(abandonedNumber, () -> {
                book.updateEmployer(changed -> changed.setAbandonedThroughNumber(abandonedNumber));
                queueNextFile();
            });
        } else if (expiredNumber < abandonedNumber
                && isOlder(expiredNumber, UNADMITTED_RETENTION_MS + ClaimIndex.RETENTION_MS)) {
            book.visitPages(expiredNumber, page -> expirePage(expiredNumber, page), () -> {
                book.updateEmployer(changed -> changed.setExpiredThroughNumber(expiredNumber));
                queueNextFile();
            });
        } else {
            start();
        }
    }

    /** A deleted file is as old as any. */
    private boolean isOlder(long fileNumber, long ageMs) {
        StoredPayFile file = book.getFile(fileNumber);
        return !file.hasId() || home.context().getWallClockMs() - file.getCreatedAtMs() > ageMs;
    }

    /** An admitted file loses only its findings. */
    private void deleteUnlessAdmitted(long fileNumber, Runnable onComplete) {
        StoredPayFile file = book.getFile(fileNumber);
        for (int pageNumber = 0; pageNumber < file.getStoredFindingPageCount(); pageNumber++) {
            book.putFindings(fileNumber, pageNumber, List.of());
        }
        if (file.getState() == State.ADMITTED || !file.hasId()) {
            onComplete.run();
            return;
        }
        book.putFile(file.toBuilder().setState(State.EXPIRED));
        book.visitPages(fileNumber, page -> expirePage(fileNumber, page), () -> {
            book.deleteFile(fileNumber);
            onComplete.run();
        });
    }

    private void expirePage(long fileNumber, PayFilePage page) {
        for (WageClaim row : page.getRowsList()) {
            home.index().pruneRows(row.toBuilder().setFileNumber(fileNumber).build());
            book.getRows().allowCommit();
        }
        if (!book.getFile(fileNumber).getIsLinked()) {
            book.deleteLastPage(fileNumber, page);
        }
    }
}
