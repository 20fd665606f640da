package dev.payoutdb.cli.audit;

import dev.payoutdb.client.ProviderClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The returns that name only the returned receipt, and that neither a join nor a lookup by key can find. It is thread-safe. */
final class KeylessReturns {
    private final Map<String, AuditRecord> returnsByReturnedId = new ConcurrentHashMap<>();
    private boolean hasScannedLogs;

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
        return Optional.ofNullable(returnsByReturnedId.get(returnedReceiptId));
    }
}
