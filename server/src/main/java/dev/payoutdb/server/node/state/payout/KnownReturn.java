package dev.payoutdb.server.node.state.payout;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * A return that has undone a payment under {@code idempotencyKey}: the payout's own, or a conflicting one.
 *
 * @param logCursor where a search of the bank's log for it begins, or empty
 */
public record KnownReturn(String idempotencyKey, String receiptId, String returnedReceiptId, ByteString logCursor) {
    /** Returns the returns of {@code payout} whose deletion is not recorded. A replacement needs the bank to show each of them. */
    public static List<KnownReturn> listReturns(StoredPayoutOrBuilder payout) {
        if (!payout.hasBankReturn() && payout.getConflictingReceiptsCount() == 0) {
            return List.of();
        }
        String key = payout.getEvidence().getIdempotencyKey();
        List<KnownReturn> returns = new ArrayList<>();
        if (payout.hasBankReturn()) {
            returns.add(new KnownReturn(
                    key,
                    payout.getBankReturn().getReceiptId(),
                    payout.getReceiptId(),
                    payout.getBankReturn().getLogCursor()));
        }
        for (ConflictingReceipt conflict : payout.getConflictingReceiptsList()) {
            if (conflict.hasReversingReturn() && !conflict.getDeclined()) {
                returns.add(new KnownReturn(
                        key,
                        conflict.getReversingReturn().getReceiptId(),
                        conflict.getReceiptId(),
                        conflict.getReversingReturn().getLogCursor()));
            }
        }
        return returns.stream()
                .distinct()
                .filter(known -> !ReceiptConflicts.isRecorded(payout, ReceiptConflicts.createDeletedReturn(known)))
                .toList();
    }

    /** Returns whether {@code entry} is this return. An unreadable copy opens its own conflict. */
    public boolean matchesEntry(Receipt entry) {
        return entry.getReceiptId().equals(receiptId)
                && (entry.getIdempotencyKey().isEmpty()
                        || entry.getIdempotencyKey().equals(idempotencyKey))
                && (entry.getReturnedReceiptId().isEmpty()
                        ? entry.getMayBeReturn()
                        : entry.getReturnedReceiptId().equals(returnedReceiptId));
    }
}
