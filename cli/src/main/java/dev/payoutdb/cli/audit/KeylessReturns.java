package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One provider's returns that name only the returned receipt, and that neither a join nor a lookup by key can find. It is thread-safe. */
final class KeylessReturns {
    private final BankLog provider;
    private final int providerIndex;
    private final Map<String, List<AuditRecord>> returnsByReturnedId = new ConcurrentHashMap<>();

    /** The returned receipts of those returns that the audit covers, and of those that it has joined with a key. */
    private final Set<String> coveredIds = ConcurrentHashMap.newKeySet();

    private final Set<String> joinedIds = ConcurrentHashMap.newKeySet();
    private boolean hasScannedLog;

    KeylessReturns(BankLog provider, int providerIndex) {
        this.provider = provider;
        this.providerIndex = providerIndex;
    }

    /** As {@link #addIfKeyless}, for a receipt that the audit must account for. */
    boolean coverIfKeyless(BankEntry receipt) {
        boolean isKeyless = addIfKeyless(receipt);
        if (isKeyless) {
            coveredIds.add(receipt.returnedReceiptId());
        }
        return isKeyless;
    }

    /**
     * Returns the returned receipt of each covered return that no key has taken, or the return itself if the log lacks that receipt.
     * It omits the receipts that {@code isForeign} accepts, and reads the whole log if there is such a return.
     */
    List<AuditRecord> listUnjoinedRecords(Predicate<BankEntry> isForeign) {
        Set<String> openIds = new TreeSet<>(Sets.difference(coveredIds, joinedIds));
        List<AuditRecord> records = new ArrayList<>();
        if (!openIds.isEmpty()) {
            provider.scanAllEntries(receipt -> {
                if (receipt.invalidReason().isEmpty()
                        && !receipt.isReturn()
                        && openIds.remove(receipt.receiptId())
                        && !isForeign.test(receipt)) {
                    records.add(AuditRecord.fromReceipt(receipt, providerIndex));
                }
            });
        }
        openIds.forEach(receiptId -> records.addAll(requireNonNull(returnsByReturnedId.get(receiptId))));
        return records;
    }

    /** Returns whether {@code receipt} is such a return, and keeps it if so. */
    boolean addIfKeyless(BankEntry receipt) {
        boolean isKeyless = receipt.isReturn()
                && receipt.invalidReason().isEmpty()
                && receipt.idempotencyKey().isEmpty();
        if (isKeyless) {
            returnsByReturnedId.merge(
                    receipt.returnedReceiptId(),
                    List.of(AuditRecord.fromReceipt(receipt, providerIndex)),
                    (known, added) -> Stream.concat(known.stream(), added.stream())
                            .distinct()
                            .toList());
        }
        return isKeyless;
    }

    /** Reads the whole log, at most once. */
    synchronized void scanLog() {
        if (!hasScannedLog) {
            provider.scanAllEntries(this::addIfKeyless);
            hasScannedLog = true;
        }
    }

    List<AuditRecord> findReturns(String returnedReceiptId) {
        List<AuditRecord> returns = returnsByReturnedId.getOrDefault(returnedReceiptId, List.of());
        if (!returns.isEmpty()) {
            joinedIds.add(returnedReceiptId);
        }
        return returns;
    }
}
