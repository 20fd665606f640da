package dev.payoutdb.server.gateway;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ShardMap;
import java.util.List;
import java.util.OptionalInt;

/** One page of the provider's log. It serves every scan whose cursor lies in it, and gives them all the same next one. */
final class ReceiptLogPage {
    /** {@code replacedClaimShard} has the claim of the key in {@code replaces}, and is {@code claimShard} without one. */
    private record RoutedReceipt(Receipt receipt, int accountShard, int claimShard, int replacedClaimShard) {}

    private final ReceiptLogCursor start;
    private final List<RoutedReceipt> receipts;
    private final ReceiptLogCursor end;
    private final boolean last;

    /**
     * Routes the {@code receipts} that a read at {@code start} returned.
     *
     * @param resumeCursor the provider's cursor after the page, or that of {@code start} if it has none
     */
    ReceiptLogPage(
            ShardMap shardMap, ReceiptLogCursor start, List<Receipt> receipts, String resumeCursor, boolean isLast) {
        this.start = start;
        this.receipts = receipts.stream()
                .map(receipt -> routeReceipt(shardMap, receipt))
                .toList();
        boolean repeatsCursor = resumeCursor.equals(start.getProviderCursor());
        long endOffset = start.getProviderOffset() + receipts.size();
        last = isLast || repeatsCursor;
        end = ReceiptLogCursor.newBuilder()
                .setProviderCursor(resumeCursor)
                .setProviderOffset(repeatsCursor ? start.getProviderOffset() : endOffset)
                .setOffset(endOffset)
                .setLastReceiptId(
                        receipts.isEmpty()
                                ? start.getLastReceiptId()
                                : receipts.getLast().getReceiptId())
                .build();
    }

    ReceiptLogCursor getEnd() {
        return end;
    }

    boolean isLast() {
        return last;
    }

    int getReceiptCount() {
        return receipts.size();
    }

    /** Returns the index of the first receipt after {@code cursor}, if this page continues a scan from there. */
    OptionalInt findStartIndex(ReceiptLogCursor cursor) {
        if (cursor.getProviderCursor().equals(start.getProviderCursor())) {
            long index = cursor.getOffset() - cursor.getProviderOffset();
            // Reading a receipt twice is harmless, so any doubt selects the whole page.
            return OptionalInt.of(isPrecededBy(index, cursor.getLastReceiptId()) ? (int) index : 0);
        }
        long index = cursor.getOffset() - start.getProviderOffset();
        boolean advancesScan = index < receipts.size() || last;
        return advancesScan && !cursor.getLastReceiptId().isEmpty() && isPrecededBy(index, cursor.getLastReceiptId())
                ? OptionalInt.of((int) index)
                : OptionalInt.empty();
    }

    private boolean isPrecededBy(long index, String receiptId) {
        return index > 0
                && index <= receipts.size()
                && receipts.get((int) index - 1).receipt().getReceiptId().equals(receiptId);
    }

    /** Adds the receipts from {@code startIndex} on that concern {@code shard}, and returns their size in bytes. */
    long appendReceipts(int startIndex, int shard, ReceiptRead read, ReceiptPage.Builder reply) {
        boolean includeClaimedKeys = read.getScan().getIncludeClaimedKeys();
        long byteCount = 0;
        for (RoutedReceipt routed : receipts.subList(startIndex, receipts.size())) {
            // The account of an invalid receipt is unknown, so it concerns every shard.
            if (routed.accountShard() == shard
                    || !routed.receipt().getInvalidReason().isEmpty()
                    || (includeClaimedKeys && (routed.claimShard() == shard || routed.replacedClaimShard() == shard))) {
                Receipt receipt = read.getIncludeBodies() ? routed.receipt() : ReceiptStore.stripBody(routed.receipt());
                reply.addReceipts(receipt);
                byteCount += receipt.getSerializedSize();
            }
        }
        return byteCount;
    }

    private static RoutedReceipt routeReceipt(ShardMap shardMap, Receipt receipt) {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        int claimShard = shardMap.getClaimShard(receipt.getIdempotencyKey());
        return new RoutedReceipt(
                receipt,
                shardMap.getAccountShard(request.getAccountId()),
                claimShard,
                request.getReplaces().isEmpty() ? claimShard : shardMap.getClaimShard(request.getReplaces()));
    }
}
