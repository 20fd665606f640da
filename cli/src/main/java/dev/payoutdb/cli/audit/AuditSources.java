package dev.payoutdb.cli.audit;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The two sides of an audit. Every method is called from several threads. */
interface AuditSources {
    /** Returns whether the scans have every receipt of each key. Otherwise the others must be looked up. */
    default boolean scansWholeLog() {
        return true;
    }

    /** Reads every payout that is committed before the call, each once. It calls {@code pageConsumer} from several threads. */
    void scanPayouts(Consumer<List<AuditRecord>> pageConsumer) throws IOException, InterruptedException;

    /** Returns the number of banks. The current one has the index 0. */
    default int getProviderCount() {
        return 1;
    }

    /** Reads one provider's log to its present end, without the entries that an earlier call has read. */
    void scanReceipts(int providerIndex, Consumer<List<AuditRecord>> pageConsumer);

    /** Returns the current payouts of {@code keys}, and omits the keys that are proven absent. */
    List<AuditRecord> lookUpPayouts(List<String> keys);

    /** Returns the returns of {@code receipt} that have no key. With {@code isExpected}, it also searches outside the scans. */
    default List<AuditRecord> findKeylessReturns(AuditRecord receipt, boolean isExpected) {
        return List.of();
    }

    /** Returns the receipts of the scanned returns that {@link #findKeylessReturns} has not found, or else those returns. */
    default List<AuditRecord> listUnjoinedRecords() {
        return List.of();
    }

    List<AuditRecord> lookUpReceipts(List<String> keys);

    /** Returns the receipts and returns that {@code payouts} have under their keys without the employer's prefix, with that prefix. */
    default List<AuditRecord> lookUpUnprefixedReceipts(List<AuditRecord> payouts) {
        return List.of();
    }

    /** Returns the scanned payments that an operator has attributed to another system, and that no payout has taken. */
    default List<AuditReport.ForeignTotal> listForeignTotals() {
        return List.of();
    }
}
