package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.payoutdb.client.ProviderClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The returns that name only the returned receipt, and that neither a join nor a lookup by key can find. It is thread-safe. */
final class KeylessReturns {
    private final Map<String, AuditRecord> returnsByReturnedId = new ConcurrentHashMap<>();

    /** The returned receipts of those returns that the audit covers, and of those that it has joined with a key. */
    private final Set<String> coveredIds = ConcurrentHashMap.newKeySet();

    private final Set<String> joinedIds = ConcurrentHashMap.newKeySet();
    private boolean hasScannedLogs;

    /** As {@link #addIfKeyless}, for a receipt that the audit must account for. */
    boolean coverIfKeyless(ProviderClient.Receipt receipt) {
        boolean isKeyless = addIfKeyless(receipt);
        if (isKeyless) {
            coveredIds.add(receipt.returnedReceiptId());
        }
        return isKeyless;
    }

    /**
     * Returns the returned receipt of each covered return that no key has taken, or the return itself if no log has that receipt.
     * It omits the receipts that {@code isForeign} accepts, and reads the whole logs if there is such a return.
     */
    List<AuditRecord> listUnjoinedRecords(List<ProviderClient> providers, Predicate<ProviderClient.Receipt> isForeign) {
        Set<String> openIds = new TreeSet<>(Sets.difference(coveredIds, joinedIds));
        List<AuditRecord> records = new ArrayList<>();
        if (!openIds.isEmpty()) {
            providers.forEach(provider -> provider.listReceipts(null).stream().forEach(receipt -> {
                if (receipt.invalidReason().isEmpty()
                        && !receipt.isReturn()
                        && openIds.remove(receipt.receiptId())
                        && !isForeign.test(receipt)) {
                    records.add(AuditRecord.fromReceipt(receipt));
                }
            }));
        }
        openIds.forEach(receiptId -> records.add(requireNonNull(returnsByReturnedId.get(receiptId))));
        return records;
    }

    /** Returns whether {@code receipt} is such a return, and keeps it if so. */
    boolean addIfKeyless(ProviderClient.Receipt receipt) {
        boolean isKeyless = receipt.isReturn() && receipt.idempotencyKey().isEmpty();
        if (isKeyless) {
            returnsByReturnedId.putIfAbsent(receipt.returnedReceiptId(), AuditRecord.fromReceipt(receipt));
        }
        return isKeyless;
    }

    /** Reads the whole logs of {@code providers}, at most once. */
    synchronized void scanLogs(List<ProviderClient> providers) {
        if (!hasScannedLogs) {
            providers.forEach(provider -> provider.listReceipts(null).stream().forEach(this::addIfKeyless));
            hasScannedLogs = true;
        }
    }

    Optional<AuditRecord> findReturn(String returnedReceiptId) {
        AuditRecord bankReturn = returnsByReturnedId.get(returnedReceiptId);
        if (bankReturn != null) {
            joinedIds.add(returnedReceiptId);
        }
        return Optional.ofNullable(bankReturn);
    }
}
