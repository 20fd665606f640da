package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.server.node.state.StateTables;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.store.Account;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.transitions.ParsedChunk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The stored rows that applying a slice needs, apart from those of rare records. */
final class SliceRows {
    private final RowTable<Account, byte[]>.Prefetch accounts;
    private final RowTable<PayoutRow, byte[]>.Prefetch payouts;
    private final RowTable<?, ?>.Prefetch payRuns;

    SliceRows(StateTables tables) {
        accounts = tables.accounts.createPrefetch();
        payouts = tables.payouts.createPrefetch();
        payRuns = tables.payRuns.createPrefetch();
    }

    /** Reads and decodes the rows, on any thread. Without {@code readsPayouts}, it reads only those that new payouts need. */
    void readRows(Collection<ParsedChunk> chunks, boolean readsPayouts) {
        List<PayoutRow> rows = new ArrayList<>();
        List<String> namedKeys = new ArrayList<>();
        for (ParsedChunk chunk : chunks) {
            rows.addAll(chunk.newPayouts());
            for (ParsedChunk.Entry entry : chunk.entries()) {
                if (entry instanceof ParsedChunk.Claim claim) {
                    cacheHashCode(claim.idempotencyKey());
                } else if (entry instanceof ParsedChunk.Other other) {
                    addNamedKeys(other.record(), readsPayouts ? namedKeys::add : SliceRows::cacheHashCode);
                }
            }
        }
        for (PayoutRow row : payouts.readRows(namedKeys)) {
            row.deriveFields();
            rows.add(row);
        }
        readOwners(rows);
    }

    private static void cacheHashCode(String key) {
        var _ = key.hashCode();
    }

    private void readOwners(List<PayoutRow> rows) {
        List<String> accountIds = new ArrayList<>(rows.size());
        List<String> payRunIds = new ArrayList<>();
        for (PayoutRow row : rows) {
            PayoutEvidence evidence = row.getEvidence();
            accountIds.add(evidence.getAccountId());
            if (!evidence.getPayRunId().isEmpty()) {
                payRunIds.add(evidence.getPayRunId());
            }
        }
        accounts.readRows(accountIds);
        payRuns.readRows(payRunIds);
    }

    /** Runs {@code task} on the event loop, with these rows instead of the store's. */
    void runWithRows(Runnable task) {
        accounts.runWith(() -> payouts.runWith(() -> payRuns.runWith(task)));
    }

    private static void addNamedKeys(LogRecord record, Consumer<String> addPayoutKey) {
        switch (record.getKindCase()) {
            case BATCH -> record.getBatch().getIdempotencyKeysList().forEach(addPayoutKey);
            case OUTCOME ->
                record.getOutcome()
                        .getReceiptsList()
                        .forEach(receipt -> addPayoutKey.accept(receipt.getIdempotencyKey()));
            case RECOVERED_BODY -> addPayoutKey.accept(record.getRecoveredBody().getIdempotencyKey());
            case PAY_RUN_SWEEP ->
                record.getPayRunSweep().getIdempotencyKeysList().forEach(addPayoutKey);
            case HOLD_RELEASE ->
                record.getHoldRelease()
                        .getPartsList()
                        .forEach(part -> part.getIdempotencyKeysList().forEach(addPayoutKey));
            case PAY_RUN_ADOPTION ->
                record.getPayRunAdoption().getIdempotencyKeysList().forEach(addPayoutKey);
            case PAYOUT_RETURN -> addPayoutKey.accept(record.getPayoutReturn().getIdempotencyKey());
            default -> {}
        }
    }
}
