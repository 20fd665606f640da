package dev.payoutdb.server.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PaymentTrace;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;

/**
 * What an ordinary receipt states to the shard of its account, and to the shard of its key, in 64 bits each. A gateway computes them
 * from the bank's log, and a primary from its rows. {@link ReceiptDigest} stores a hash of them. See journal/scan-fingerprints.md.
 */
public record ReceiptFingerprint(long keyHash, long payment, long claim) {

    /** Returns whether the fingerprints cover all that a shard checks of {@code receipt}, whose body is {@code echo}. */
    public static boolean coversReceipt(Receipt receipt, PayoutRequest echo) {
        return receipt.getInvalidReason().isEmpty()
                && receipt.getReturnedReceiptId().isEmpty()
                && !receipt.getIsForeign()
                && !receipt.hasMaskedEcho()
                && !receipt.getPaymentHash().isEmpty()
                && !echo.getAccountId().isEmpty()
                && echo.getReplaces().isEmpty();
    }

    public static ReceiptFingerprint create(Receipt receipt, PayoutRequest echo) {
        long keyHash = hashText(receipt.getIdempotencyKey());
        return new ReceiptFingerprint(
                keyHash,
                addTrace(
                        hashPayment(
                                keyHash,
                                receipt.getPaymentHash(),
                                receipt.getReceiptId(),
                                receipt.getDeclined(),
                                receipt.getSubmitted()),
                        receipt.getTrace()),
                hashClaim(keyHash, echo.getAccountId()));
    }

    public static long hashPayment(
            long keyHash, ByteString paymentHash, String receiptId, boolean isDeclined, boolean isSubmitted) {
        long contentHash = combineHashes(keyHash, hashBytes(paymentHash.toByteArray()));
        return combineHashes(
                combineHashes(contentHash, hashText(receiptId)), (isDeclined ? 1 : 0) + (isSubmitted ? 2 : 0));
    }

    /** Returns the hash of a payment with {@code trace}, so that an entry with new details is read. */
    public static long addTrace(long paymentHash, PaymentTrace trace) {
        return trace.getTraceNumber().isEmpty() && trace.getSettlementDate().isEmpty()
                ? paymentHash
                : combineHashes(paymentHash, hashBytes(trace.toByteArray()));
    }

    public static long hashClaim(long keyHash, String accountId) {
        return combineHashes(keyHash, hashText(accountId));
    }

    public static long hashText(String text) {
        return hashBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    private static long hashBytes(byte[] bytes) {
        return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
    }

    static long combineHashes(long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second);
    }
}
