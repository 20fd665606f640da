package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.WithheldKeys;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/**
 * Withholds every payout that a waived bank may have paid: those that are pending or uncertain. Only then does the ledger stop
 * waiting for that bank's log. The shard accepts and sends nothing meanwhile, so a new primary can begin again.
 */
final class WaivedBankSweep {
    private static final long CHECK_INTERVAL_MS = 250;
    private static final int PAGE_ENTRIES = 1_000;

    private final ShardState state;
    private final Scope scope;
    private final CommitLog commitLog;
    private boolean running;

    WaivedBankSweep(ShardState state, Scope scope, CommitLog commitLog) {
        this.state = state;
        this.scope = scope;
        this.commitLog = commitLog;
    }

    void start() {
        scope.repeat(CHECK_INTERVAL_MS, this::sweepIfWaived);
    }

    private void sweepIfWaived() {
        for (Ledger ledger : state.getLedgers().getOpen()) {
            if (!running && ledger.row.getWithholdingProvidersCount() > 0) {
                running = true;
                LedgerUpdate.Builder completion =
                        LedgerUpdate.newBuilder().setWaivedProvider(ledger.row.getWithholdingProviders(0));
                sweepPayouts(ledger, 0, () -> appendUpdate(ledger, completion, () -> running = false));
            }
        }
    }

    private void sweepPayouts(Ledger ledger, long afterPosition, Runnable onFinished) {
        // A batch's outcome moves a payout between the two indexes, so they are read together.
        List<IndexEntry> entries = IndexEntry.mergePages(
                List.of(
                        state.scanPendingOrHeld(afterPosition, PAGE_ENTRIES),
                        state.scanAwaitingReceipt(afterPosition, PAGE_ENTRIES)),
                Long.MAX_VALUE,
                PAGE_ENTRIES);
        // If the bank has served its log after all, clients may be adding payouts that it never saw.
        if (entries.isEmpty() || ledger.areReceiptsRead()) {
            onFinished.run();
            return;
        }
        WithheldKeys.Builder keys =
                WithheldKeys.newBuilder().addAllIdempotencyKeys(Lists.transform(entries, IndexEntry::idempotencyKey));
        appendUpdate(
                ledger,
                LedgerUpdate.newBuilder().setWithhold(keys),
                () -> sweepPayouts(ledger, entries.getLast().position(), onFinished));
    }

    private void appendUpdate(Ledger ledger, LedgerUpdate.Builder update, Runnable onApplied) {
        commitLog.awaitApplied(
                commitLog.append(LogRecord.newBuilder().setLedgerUpdate(update.setLedgerEpoch(ledger.getEpoch()))),
                onApplied);
    }
}
