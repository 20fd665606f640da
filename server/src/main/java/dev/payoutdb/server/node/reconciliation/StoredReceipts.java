package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.KnownReturn;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The receipts that a shard's payouts have from one bank, in the order in which the shard recorded them. */
final class StoredReceipts {
    /** One lookup takes this many keys. */
    private static final int SLICE_ENTRY_COUNT = 1_000;

    /**
     * {@code batchPosition} is 0 if no batch of this shard caused the receipt, whose bank is then unknown. {@code laterChangePosition} is
     * present if the payout changed again after the change that was read, which may then precede the receipt.
     */
    record StoredReceipt(
            String idempotencyKey,
            long batchPosition,
            long updatedAtMs,
            List<KnownReturn> returns,
            OptionalLong laterChangePosition) {
        boolean isCurrent() {
            return laterChangePosition.isEmpty();
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final String provider;
    private final ShardState state;

    StoredReceipts(ShardContext context, Scope scope, CommitLog commitLog, String provider) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.provider = provider;
        state = context.getState();
    }

    /**
     * Reads the next changes in {@code (afterIndex, endIndex]} of the {@link ChangeIndex}. Only the rows of the keys that
     * {@code isSelected} accepts are read. {@code onRead} gets their receipts, and the index of the last change unless the range has ended.
     */
    void readSlice(
            long afterIndex,
            long endIndex,
            Predicate<String> isSelected,
            BiConsumer<List<StoredReceipt>, OptionalLong> onRead) {
        List<IndexEntry> entries = state.getChanges().scanUpdates(afterIndex, endIndex, SLICE_ENTRY_COUNT);
        OptionalLong lastIndex = entries.isEmpty()
                        || state.getChanges()
                                .scanUpdates(entries.getLast().position(), endIndex, 1)
                                .isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(entries.getLast().position());
        List<IndexEntry> selected = entries.stream()
                .filter(entry -> isSelected.test(entry.idempotencyKey()))
                .toList();
        ReadAhead.runWithPayouts(
                context.environment().loop(),
                state,
                Lists.transform(selected, IndexEntry::idempotencyKey),
                scope.guard(() -> onRead.accept(listReceipts(selected), lastIndex)));
    }

    private List<StoredReceipt> listReceipts(List<IndexEntry> entries) {
        List<String> bank = state.getConfiguration().listSameBank(provider);
        List<StoredReceipt> receipts = new ArrayList<>();
        for (IndexEntry entry : entries) {
            StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
            boolean isCurrent = ChangeIndex.isCurrent(entry, payout);
            if (!payout.getReceiptId().isEmpty()
                    && (isCurrent || ChangeIndex.getPosition(entry) > payout.getBatchPosition())
                    && (payout.getBatchPosition() == 0 || bank.contains(ReceiptLookups.getProvider(state, payout)))) {
                receipts.add(new StoredReceipt(
                        entry.idempotencyKey(),
                        payout.getBatchPosition(),
                        payout.getUpdatedAtMs(),
                        KnownReturn.listReturns(payout),
                        isCurrent ? OptionalLong.empty() : OptionalLong.of(payout.getChangePosition())));
            }
        }
        return receipts;
    }

    /** Commits that the bank does not show {@code receipt}, unless that is known. The payout does not change. */
    void reportMissing(StoredReceipt receipt) {
        StoredPayoutOrBuilder payout = state.getPayoutView(receipt.idempotencyKey());
        UnexplainedReceipt finding = UnexplainedReceipt.newBuilder()
                .setKind(UnexplainedReceipt.Kind.MISSING)
                .setReceipt(Receipt.newBuilder()
                        .setIdempotencyKey(receipt.idempotencyKey())
                        .setReceiptId(payout.getReceiptId())
                        .setSubmitted(payout.getState() == PayoutState.SUBMITTED)
                        .setDeclined(PayoutRules.isDeclinedOnArrival(payout)))
                .setAccountId(payout.getEvidence().getAccountId())
                .setAmountMinor(payout.getEvidence().getAmountMinor())
                .setCurrency(payout.getEvidence().getCurrency())
                .setSource(ReceiptVerifier.PROVIDER_SOURCE)
                .build();
        if (!state.getUnexplainedReceipts().contains(finding)) {
            commitLog.append(LogRecord.newBuilder().setUnexplainedReceipt(finding));
        }
    }
}
