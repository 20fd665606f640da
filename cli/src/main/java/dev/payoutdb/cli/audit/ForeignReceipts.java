package dev.payoutdb.cli.audit;

import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.model.PayoutState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The receipts that an operator has attributed to another system, and their returns. If one has a payout after all, the audit's lookup finds it. */
final class ForeignReceipts {
    private final List<String> keyPrefixes;

    /** A previous system may have left millions of receipts, so only their hashes are kept. */
    private final LongSet acceptedHashes = new LongOpenHashSet();

    /** The payments that the scans have left out, and that no lookup has brought back. */
    private final LongSet excludedHashes = new LongOpenHashSet();

    private final Map<String, Sum> excludedSumsByCurrency = new TreeMap<>();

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

    /** As {@link #contains}, and counts {@code entry} if it is a payment. An acceptance and its result count once. */
    boolean excludeIfForeign(BankEntry entry) {
        boolean isForeign = contains(entry);
        if (isForeign && isPayment(entry)) {
            synchronized (this) {
                if (excludedHashes.add(computeHash(entry.idempotencyKey(), entry.receiptId()))) {
                    getSum(entry).add(entry.amountMinor());
                }
            }
        }
        return isForeign;
    }

    /** Records that the audit compares {@code entry} with a payout after all. */
    synchronized void includeEntry(BankEntry entry) {
        if (isPayment(entry) && excludedHashes.remove(computeHash(entry.idempotencyKey(), entry.receiptId()))) {
            getSum(entry).add(-1, BigInteger.valueOf(-entry.amountMinor()));
        }
    }

    private static boolean isPayment(BankEntry entry) {
        return entry.result() == PayoutState.PAID || entry.result() == PayoutState.SUBMITTED;
    }

    private Sum getSum(BankEntry entry) {
        return excludedSumsByCurrency.computeIfAbsent(entry.currency(), _ -> new Sum());
    }

    synchronized List<AuditReport.ForeignTotal> listExcludedTotals() {
        return excludedSumsByCurrency.entrySet().stream()
                .filter(entry -> entry.getValue().getCount() > 0)
                .map(entry -> new AuditReport.ForeignTotal(
                        entry.getKey(),
                        entry.getValue().getCount(),
                        entry.getValue().getAmountMinor()))
                .toList();
    }

    private static long computeHash(@Nullable String key, @Nullable String receiptId) {
        return Hashing.farmHashFingerprint64()
                .hashString(key + "\0" + receiptId, StandardCharsets.UTF_8)
                .asLong();
    }
}
