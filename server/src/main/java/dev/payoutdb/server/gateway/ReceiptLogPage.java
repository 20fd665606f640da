package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ScanFingerprints;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.protocol.ReceiptFingerprint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * One page of the provider's log. It serves every scan whose cursor lies in it, and gives them all the same next one. It
 * outlives several young collections, so its receipts are serialized in one array.
 */
final class ReceiptLogPage {
    /**
     * A receipt in {@link #encoded}.
     *
     * @param replacedClaimShard has the claim of the key in {@code replaces}, and is {@code claimShard} without one
     * @param fingerprint null unless it covers the receipt
     */
    private record RoutedReceipt(
            int startOffset,

            int endOffset,
            int receiptIdHash,
            boolean lacksAccount,
            int accountShard,
            int claimShard,
            int replacedClaimShard,
            @Nullable ReceiptFingerprint fingerprint) {}

    private final byte[] encoded;
    private final ReceiptLogCursor start;
    private final List<RoutedReceipt> receipts;
    private final ReceiptLogCursor end;
    private final boolean last;
    private final boolean isPartial;
    private final long keylessCount;
    private final long keylessEndOffset;

    /**
     * Routes the {@code receipts} that a read at {@code start} returned.
     *
     * @param resumeCursor the provider's cursor after the page, or that of {@code start} if it has none
     * @param isPartial whether a read at {@code start} would have returned more
     */
    ReceiptLogPage(
            ShardMap shardMap,
            ReceiptLogCursor start,
            List<Receipt> receipts,
            String resumeCursor,
            boolean isLast,
            boolean isPartial) {
        this.isPartial = isPartial;
        this.start = start;
        long keylessOrdinal = start.getProviderKeylessCount();
        long lastKeylessEndOffset = 0;
        List<Receipt> numberedReceipts = new ArrayList<>(receipts.size());
        for (Receipt receipt : receipts) {
            boolean isKeyless = receipt.getIdempotencyKey().isEmpty()
                    && receipt.getReturnedReceiptId().isEmpty();
            keylessOrdinal += isKeyless ? 1 : 0;
            numberedReceipts.add(
                    isKeyless && receipt.getReceiptId().isEmpty()
                            ? receipt.toBuilder()
                                    .setKeylessOrdinal(keylessOrdinal)
                                    .build()
                            : locateReturn(receipt, start));
            lastKeylessEndOffset =
                    isKeyless ? start.getProviderOffset() + numberedReceipts.size() : lastKeylessEndOffset;
        }
        keylessEndOffset = lastKeylessEndOffset;
        keylessCount = keylessOrdinal;
        encoded = new byte
                [numberedReceipts.stream().mapToInt(Receipt::getSerializedSize).sum()];
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        this.receipts = new ArrayList<>(receipts.size());
        for (Receipt receipt : numberedReceipts) {
            this.receipts.add(writeReceipt(shardMap, receipt, output));
        }
        boolean repeatsCursor = resumeCursor.equals(start.getProviderCursor());
        long endOffset = start.getProviderOffset() + receipts.size();
        last = isLast || repeatsCursor;
        end = ReceiptLogCursor.newBuilder()
                .setProviderCursor(resumeCursor)
                .setProviderOffset(repeatsCursor ? start.getProviderOffset() : endOffset)
                .setProviderKeylessCount(repeatsCursor ? start.getProviderKeylessCount() : keylessCount)
                .setOffset(endOffset)
                .setLastReceiptId(
                        receipts.isEmpty()
                                ? start.getLastReceiptId()
                                : receipts.getLast().getReceiptId())
                .build();
    }

    /** Gives a return the cursor of its page, from which a shard can find it again. */
    private static Receipt locateReturn(Receipt receipt, ReceiptLogCursor start) {
        return receipt.getReturnedReceiptId().isEmpty()
                ? receipt
                : receipt.toBuilder()
                        .setLogCursor(start.toBuilder()
                                .setOffset(start.getProviderOffset())
                                .clearLastReceiptId()
                                .build()
                                .toByteString())
                        .build();
    }

    ReceiptLogCursor getEnd() {
        return end;
    }

    /** Returns the number of entries without a key from the log's start through this page. A return is no arrival, and does not count. */
    long getKeylessCount() {
        return keylessCount;
    }

    /** Returns the offset after the page's last entry without a key, or 0. */
    long getKeylessEndOffset() {
        return keylessEndOffset;
    }

    boolean isLast() {
        return last;
    }

    boolean isPartial() {
        return isPartial;
    }

    int getReceiptCount() {
        return receipts.size();
    }

    /** Returns the index of the first receipt after {@code cursor}, if this page continues a scan from there. */
    OptionalInt findStartIndex(ReceiptLogCursor cursor) {
        if (cursor.getProviderCursor().equals(start.getProviderCursor())) {
            long index = cursor.getOffset() - cursor.getProviderOffset();
            if (isPartial && index > receipts.size()) {
                return OptionalInt.empty();
            }
            // Reading a receipt twice is harmless, so any doubt selects the whole page.
            return OptionalInt.of(isPrecededBy(index, cursor.getLastReceiptId()) ? (int) index : 0);
        }
        long index = cursor.getOffset() - start.getProviderOffset();
        boolean advancesScan = index < receipts.size() || last;
        return advancesScan && !cursor.getLastReceiptId().isEmpty() && isPrecededBy(index, cursor.getLastReceiptId())
                ? OptionalInt.of((int) index)
                : OptionalInt.empty();
    }

    /** Returns whether the last entry before {@code cursor} should be in this page, and is not at its offset. */
    boolean hasMovedEntries(ReceiptLogCursor cursor) {
        return cursor.getProviderCursor().equals(start.getProviderCursor())
                && cursor.getOffset() > cursor.getProviderOffset()
                && !isPrecededBy(cursor.getOffset() - cursor.getProviderOffset(), cursor.getLastReceiptId());
    }

    /** Returns whether the page has an entry with the ID and the key of {@code expected}. */
    boolean containsReceipt(Receipt expected) {
        int receiptIdHash = expected.getReceiptId().hashCode();
        return receipts.stream()
                .filter(routed -> routed.receiptIdHash() == receiptIdHash)
                .map(this::readReceipt)
                .anyMatch(receipt -> receipt.getReceiptId().equals(expected.getReceiptId())
                        && receipt.getIdempotencyKey().equals(expected.getIdempotencyKey()));
    }

    private boolean isPrecededBy(long index, String receiptId) {
        return index > 0
                && index <= receipts.size()
                && readReceipt(receipts.get((int) index - 1)).getReceiptId().equals(receiptId);
    }

    private Receipt readReceipt(RoutedReceipt routed) {
        return Protos.parse(Receipt.parser(), Arrays.copyOfRange(encoded, routed.startOffset(), routed.endOffset()));
    }

    /**
     * Returns a serialized {@code ReceiptPage} with the receipts from {@code startIndex} on that concern {@code shard}. If {@code read}
     * accepts it, the ordinary ones are added to {@code fingerprints} instead.
     */
    byte[] encodeReceipts(int startIndex, int shard, ReceiptRead read, ScanFingerprints.Builder fingerprints) {
        boolean acceptsFingerprints = read.getScan().getAcceptsFingerprints();
        boolean includeClaimedKeys = read.getScan().getIncludeClaimedKeys();
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(page);
        try {
            for (RoutedReceipt routed : receipts.subList(startIndex, receipts.size())) {
                // The account of an invalid receipt or a notification of change is unknown, so it concerns every shard.
                if (routed.accountShard() == shard
                        || routed.lacksAccount()
                        || (includeClaimedKeys
                                && (routed.claimShard() == shard || routed.replacedClaimShard() == shard))) {
                    if (acceptsFingerprints && routed.fingerprint() != null) {
                        if (routed.accountShard() == shard) {
                            fingerprints
                                    .addKeyHashes(routed.fingerprint().keyHash())
                                    .addPayments(routed.fingerprint().payment());
                        }
                        if (includeClaimedKeys && routed.claimShard() == shard) {
                            fingerprints.addClaims(routed.fingerprint().claim());
                        }
                        continue;
                    }
                    if (read.getIncludeBodies()) {
                        output.writeByteArray(
                                ReceiptPage.RECEIPTS_FIELD_NUMBER,
                                encoded,
                                routed.startOffset(),
                                routed.endOffset() - routed.startOffset());
                    } else {
                        output.writeMessage(
                                ReceiptPage.RECEIPTS_FIELD_NUMBER, ReceiptStore.stripBody(readReceipt(routed)));
                    }
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the receipts of shard=" + shard, e);
        }
        return page.toByteArray();
    }

    /** Returns a request with only the account and {@code replaces} of {@code body}. Its other texts are costly to decode. */
    private static PayoutRequest readRoutingFields(ByteString body) {
        PayoutRequest.Builder request = PayoutRequest.newBuilder();
        CodedInputStream input = body.newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case PayoutRequest.ACCOUNT_ID_FIELD_NUMBER -> request.setAccountId(input.readString());
                    case PayoutRequest.REPLACES_FIELD_NUMBER -> request.setReplaces(input.readString());
                    default -> input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot parse an echo of %d bytes".formatted(body.size()), e);
        }
        return request.build();
    }

    private static RoutedReceipt writeReceipt(ShardMap shardMap, Receipt receipt, CodedOutputStream output) {
        int startOffset = output.getTotalBytesWritten();

        try {
            receipt.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode receipt_id=" + receipt.getReceiptId(), e);
        }
        PayoutRequest request = readRoutingFields(receipt.getBody());
        int claimShard = shardMap.getClaimShard(receipt.getIdempotencyKey());
        return new RoutedReceipt(
                startOffset,
                output.getTotalBytesWritten(),
                receipt.getReceiptId().hashCode(),
                !receipt.getInvalidReason().isEmpty() || receipt.hasChangeNotice(),
                shardMap.getAccountShard(request.getAccountId()),
                claimShard,
                request.getReplaces().isEmpty() ? claimShard : shardMap.getClaimShard(request.getReplaces()),
                ReceiptFingerprint.coversReceipt(receipt, request)
                        ? ReceiptFingerprint.create(receipt, request)
                        : null);
    }
}
