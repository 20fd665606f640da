package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.StoredHomeShard;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.version.VersionGate;

/**
 * Adds the claims of the files that 0.7.0 has admitted to the rows of their accounts, while seals go on. Until the upgrade is finalized,
 * a primary of that release may have admitted more, so each new primary examines the recent files again.
 */
final class AccountIndexBackfill {
    private static final int FILES_PER_TASK = 100;

    private final Homes homes;
    private final long fileCount;
    private final boolean isLastPass;

    private AccountIndexBackfill(Homes homes) {
        this.homes = homes;
        fileCount = homes.getShardRow().getFileCount();
        isLastPass = VersionGate.ACCOUNT_INDEX.isOpen(
                homes.context.getState().getHeader().getRulesVersion());
    }

    /** It must run in a task of {@link HomeRows}. */
    static void start(Homes homes) {
        StoredHomeShard shard = homes.getShardRow();
        boolean wasUpgraded = homes.context.getState().getLedgers().getAll().stream()
                .findFirst()
                .filter(first ->
                        !VersionGate.ACCOUNT_INDEX.isOpen(first.getStart().getRulesVersion()))
                .isPresent();
        if (wasUpgraded && !shard.getIsAccountIndexComplete() && shard.getFileCount() > 0) {
            new AccountIndexBackfill(homes)
                    .indexFiles(Math.max(shard.getAccountIndexedFileCount(), shard.getExpiredFileCount()));
        }
    }

    private void indexFiles(long firstIndex) {
        long endIndex = Math.min(fileCount, firstIndex + FILES_PER_TASK);
        for (long queueIndex = firstIndex; queueIndex < endIndex; queueIndex++) {
            PayFileId id = FileExpiry.readQueuedId(homes.rows, queueIndex);
            Home home = homes.getHome(id.getEmployer());
            StoredPayFile file = home.book().getFile(id.getNumber());
            if (file.getState() == State.ADMITTED
                    && (!file.hasAccountIndexedAttempt() || file.getAccountIndexedAttempt() != file.getAttempt())) {
                indexFile(home, id.getNumber(), queueIndex + 1);
                return;
            }
        }
        // A file that is not abandoned yet may still be sealed.
        homes.updateShardRow(
                shard -> shard.setAccountIndexedFileCount(Math.min(endIndex, shard.getAbandonedFileCount()))
                        .setIsAccountIndexComplete(isLastPass && endIndex == fileCount));
        if (endIndex < fileCount) {
            homes.rows.queueTask(FILES_PER_TASK, () -> indexFiles(endIndex));
        }
    }

    private void indexFile(Home home, long fileNumber, long nextQueueIndex) {
        PayFileBook book = home.book();
        book.visitPages(fileNumber, page -> indexPage(home, fileNumber, page), () -> {
            StoredPayFile file = book.getFile(fileNumber);
            book.putFile(file.toBuilder().setAccountIndexedAttempt(file.getAttempt()));
            homes.rows.queueTask(1, () -> indexFiles(nextQueueIndex));
        });
    }

    /** Only the manifest has a row's link to its original. It lacks the rows that an earlier file of the run had. */
    private void indexPage(Home home, long fileNumber, PayFilePage page) {
        ClaimIndex index = home.index();
        for (WageClaim row : page.getRowsList()) {
            index.readManifest(row.getIdempotencyKey()).live().stream()
                    .filter(claim -> claim.getFileNumber() == fileNumber)
                    .findFirst()
                    .ifPresent(claim -> {
                        ClaimIndex.Bucket account = index.readAccount(claim);
                        if (!account.inline().live().contains(claim)) {
                            index.addToBucket(account, claim);
                        }
                    });
            homes.rows.allowCommit();
        }
    }
}
