package dev.payoutdb.cli.audit;

import com.google.common.hash.Hashing;
import dev.payoutdb.client.OperatorClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receipts that an operator has attributed to another system, and their returns. If one has a payout after all, the audit's lookup finds it. */
final class ForeignReceipts {
    private final List<String> keyPrefixes;

    /** A previous system may have left millions of receipts, so only their hashes are kept. */
    private final LongSet acceptedHashes = new LongOpenHashSet();

    ForeignReceipts(OperatorClient operator) {
        keyPrefixes = operator.getReceiptStatus(0).otherSystemKeyPrefixes();
        operator.listUnexplainedReceipts(true).stream()
                .filter(receipt -> receipt.accepted() && receipt.kind().equals("unknown_key"))
                .forEach(receipt -> acceptedHashes.add(computeHash(receipt.idempotencyKey(), receipt.receiptId())));
    }

    boolean contains(BankEntry receipt) {
        return keyPrefixes.stream().anyMatch(receipt.idempotencyKey()::startsWith)
                || (!acceptedHashes.isEmpty()
                        && acceptedHashes.contains(computeHash(
                                receipt.idempotencyKey(),
                                receipt.returnedReceiptId().isEmpty()
                                        ? receipt.receiptId()
                                        : receipt.returnedReceiptId())));
    }

    private static long computeHash(@Nullable String key, @Nullable String receiptId) {
        return Hashing.farmHashFingerprint64()
                .hashString(key + "\0" + receiptId, StandardCharsets.UTF_8)
                .asLong();
    }
}
