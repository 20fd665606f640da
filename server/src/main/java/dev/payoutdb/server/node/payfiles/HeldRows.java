package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.HeldRowCursor;
import dev.payoutdb.core.proto.HeldRowListing;
import dev.payoutdb.core.proto.HeldRunListing;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import java.util.List;
import java.util.Set;

/** Lists an employer's held runs, and the rows that an approval of one would cover. */
final class HeldRows {
    private static final int MAX_PAGES_PER_LISTING = 4;

    private HeldRows() {}

    static PayFileReply.Builder listRuns(HoldBook book, String employer, HeldRunListing listing) {
        PayFileReply.Builder reply = PayFileReply.newBuilder();
        book.listWaitingRuns(employer, listing.getAfterPayRunId(), listing.getLimit(), listing.getOnlyUnapproved())
                .forEach(payRunId -> reply.addHolds(HoldBook.createView(payRunId, book.getAppliedHold(payRunId))));
        return reply;
    }

    /** Lists the newest file first. A page may be short. */
    static PayFileReply.Builder listRows(Home home, HeldRowListing listing) {
        StoredRunHold hold = home.holds().getBook().getHold(listing.getPayRunId());
        if (!HoldBook.isWaiting(hold)) {
            return PayFileReplies.createError(
                    PayFileReply.Error.Code.NOT_FOUND, "", "No pay run with this pay_run_id is held.");
        }
        HeldRowCursor.Builder cursor = listing.hasCursor()
                ? listing.getCursor().toBuilder()
                : HeldRowCursor.newBuilder().setFileNumber(hold.getLastFileNumber());
        if (listing.hasCursor()
                && (!listing.getDigest().equals(HoldBook.computeDigest(hold))
                        || !isHeldFile(home, hold, cursor.getFileNumber()))) {
            return PayFileReplies.createError(
                    PayFileReply.Error.Code.PRECONDITION_FAILED,
                    "cursor",
                    "The held rows have changed. List them again.");
        }
        PayFileReply.Builder reply =
                PayFileReply.newBuilder().addHolds(HoldBook.createView(listing.getPayRunId(), hold));
        Set<String> amendedKeys = Set.copyOf(hold.getAmendedKeysList());
        for (int pageCount = 0;
                pageCount < MAX_PAGES_PER_LISTING
                        && cursor.getFileNumber() != 0
                        && reply.getHeldRowsCount() < listing.getLimit();
                pageCount++) {
            StoredPayFile file = home.book().getFile(cursor.getFileNumber());
            List<WageClaim> rows = home.book()
                    .getPage(cursor.getFileNumber(), cursor.getPageIndex())
                    .getRowsList();
            for (;
                    cursor.getOffset() < rows.size() && reply.getHeldRowsCount() < listing.getLimit();
                    cursor.setOffset(cursor.getOffset() + 1)) {
                WageClaim row = rows.get(cursor.getOffset());
                if (!amendedKeys.contains(row.getIdempotencyKey()) && !isRowOfEarlierFile(home, file, row)) {
                    reply.addHeldRows(row);
                }
            }
            if (cursor.getOffset() >= rows.size()) {
                cursor.setPageIndex(cursor.getPageIndex() + rows.size()).clearOffset();
                if (rows.isEmpty() || cursor.getPageIndex() >= file.getRowCount()) {
                    cursor.clear().setFileNumber(file.getPreviousHeldFileNumber());
                }
            }
        }
        return cursor.getFileNumber() == 0 ? reply : reply.setNextHeldRow(cursor);
    }

    private static boolean isHeldFile(Home home, StoredRunHold hold, long fileNumber) {
        return hold.getOpenIdsList()
                .contains(home.book().getFile(fileNumber).getHold().getId());
    }

    /** Such a row is listed with that file, or needs no release. */
    private static boolean isRowOfEarlierFile(Home home, StoredPayFile file, WageClaim row) {
        return file.getKnownRowCount() > 0
                && home.index()
                        .streamRunClaims(
                                home.index().readManifest(row.getIdempotencyKey()),
                                file.getDeclaration().getPayRunId())
                        .filter(claim -> WageClaims.matchesAdmitted(row, claim) && !claim.hasHold())
                        .findFirst()
                        .filter(first -> first.getFileNumber() != file.getId().getNumber())
                        .isPresent();
    }
}
