package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.StoredHomeShard;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.node.payfiles.PayFileBook.FileKey;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/** Deletes the files that were never admitted, and the expired claims of the others, in the order of their creation. */
final class FileExpiry {
    private static final long UNADMITTED_RETENTION_MS = 86_400_000;
    private static final long CHECK_INTERVAL_MS = 60_000;

    private final Homes homes;
    private final Scope scope;

    FileExpiry(Homes homes, Scope scope) {
        this.homes = homes;
        this.scope = scope;
    }

    /** Appends a new file to the one queue of all employers' files. */
    static void enqueueFile(HomeRows rows, FileKey file) {
        Homes.updateShardRow(
                rows,
                shard -> rows.putRow(
                        createQueueKey(
                                shard.setFileCount(shard.getFileCount() + 1).getFileCount() - 1),
                        PayFileId.newBuilder()
                                .setEmployer(file.employer())
                                .setNumber(file.number())
                                .build()
                                .toByteString()));
    }

    private static ByteString createQueueKey(long queueIndex) {
        return HomeKeys.createShardKey(ShardTable.EXPIRING_FILES, HomeKeys.encodeNumber(queueIndex));
    }

    void start() {
        scope.schedule(CHECK_INTERVAL_MS, this::queueNextFile);
    }

    private void queueNextFile() {
        homes.rows.queueTask(1, this::expireNextFile);
    }

    private void expireNextFile() {
        StoredHomeShard shard = homes.getShardRow();
        long abandonedCount = shard.getAbandonedFileCount();
        long expiredCount = shard.getExpiredFileCount();
        QueuedFile abandoned = abandonedCount < shard.getFileCount() ? readQueuedFile(abandonedCount) : null;
        QueuedFile expired = expiredCount < abandonedCount ? readQueuedFile(expiredCount) : null;
        if (abandoned != null
                && abandoned.isOlder(UNADMITTED_RETENTION_MS)
                && !abandoned.home().seals().isSealing(abandoned.number())) {
            abandoned.deleteUnlessAdmitted(() -> {
                if (!abandoned.home().book().getFile(abandoned.number()).hasId()) {
                    homes.rows.putRow(createQueueKey(abandonedCount), ByteString.EMPTY);
                }
                homes.updateShardRow(changed -> changed.setAbandonedFileCount(abandonedCount + 1));
                queueNextFile();
            });
        } else if (expired != null && expired.isOlder(UNADMITTED_RETENTION_MS + ClaimIndex.RETENTION_MS)) {
            expired.expirePages(() -> {
                homes.rows.putRow(createQueueKey(expiredCount), ByteString.EMPTY);
                homes.updateShardRow(changed -> changed.setExpiredFileCount(expiredCount + 1));
                queueNextFile();
            });
        } else {
            start();
        }
    }

    /** The entry of a deleted file is gone, and reads as file 0, which does not exist. */
    static PayFileId readQueuedId(HomeRows rows, long queueIndex) {
        return Protos.parse(PayFileId.parser(), rows.getRow(createQueueKey(queueIndex)));
    }

    private QueuedFile readQueuedFile(long queueIndex) {
        PayFileId id = readQueuedId(homes.rows, queueIndex);
        return new QueuedFile(homes.getHome(id.getEmployer()), id.getNumber());
    }

    private record QueuedFile(Home home, long number) {
        /** A deleted file is as old as any. */
        boolean isOlder(long ageMs) {
            StoredPayFile file = home.book().getFile(number);
            return !file.hasId() || home.homes().getExpiryTimeMs() - file.getCreatedAtMs() > ageMs;
        }

        /** An admitted file loses only its findings. */
        void deleteUnlessAdmitted(Runnable onComplete) {
            PayFileBook book = home.book();
            StoredPayFile file = book.getFile(number);
            for (int pageNumber = 0; pageNumber < file.getStoredFindingPageCount(); pageNumber++) {
                book.putFindings(number, pageNumber, List.of());
            }
            if (file.getState() == State.ADMITTED || !file.hasId()) {
                onComplete.run();
                return;
            }
            book.putFile(file.toBuilder().setState(State.EXPIRED));
            expirePages(() -> {
                book.deleteFile(number);
                onComplete.run();
            });
        }

        void expirePages(Runnable onComplete) {
            home.book().visitPages(number, this::expirePage, onComplete);
        }

        private void expirePage(PayFilePage page) {
            PayFileBook book = home.book();
            for (WageClaim row : page.getRowsList()) {
                home.index().pruneRows(row.toBuilder().setFileNumber(number).build());
                book.getRows().allowCommit();
            }
            if (!book.getFile(number).getIsLinked()) {
                book.deleteLastPage(number, page);
            }
        }
    }
}
