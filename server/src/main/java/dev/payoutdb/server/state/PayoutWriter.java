package dev.payoutdb.server.state;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The one path by which a payout's row changes. It keeps the account, the ledgers and the indexes in step. */
final class PayoutWriter {
    private final ShardState state;

    PayoutWriter(ShardState state) {
        this.state = state;
    }

    void insert(StoredPayout.Builder payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        StoredAccount account = Objects.requireNonNullElse(
                state.findAccount(evidence.getAccountId()), StoredAccount.getDefaultInstance());
        payout.setCommitEpoch(stamp.epoch())
                .setCommitPosition(stamp.position())
                .setCreatedAtMs(stamp.timestampMs())
                .setPreviousKey(account.getNewestKey());
        StoredPayout after = setVersion(payout, stamp).build();
        List<Total> totals = new ArrayList<>(account.getTotalsList());
        Totals.add(totals, evidence, after.getState(), GapStatus.GAP_STATUS_UNSPECIFIED, 1);
        writeAccount(
                evidence.getAccountId(), totals, account.getPayoutCount() + 1, evidence.getIdempotencyKey(), stamp);
        state.tables.header.setPayoutCount(state.tables.header.getPayoutCount() + 1);
        state.tables.positions.append(stamp.position(), evidence.getIdempotencyKey());
        write(StoredPayout.getDefaultInstance(), after, stamp);
    }

    /** Changes fields that clients see, which gives the payout and its account a new version. */
    void update(StoredPayout before, StoredPayout.Builder changed, RecordStamp stamp) {
        StoredPayout after = setVersion(changed, stamp).build();
        PayoutEvidence evidence = after.getEvidence();
        StoredAccount account = requireNonNull(state.findAccount(evidence.getAccountId()), "A payout has no account");
        List<Total> totals = account.getTotalsList();
        if (before.getState() != after.getState()) {
            totals = new ArrayList<>(totals);
            Totals.add(totals, evidence, before.getState(), GapStatus.GAP_STATUS_UNSPECIFIED, -1);
            Totals.add(totals, evidence, after.getState(), GapStatus.GAP_STATUS_UNSPECIFIED, 1);
        }
        writeAccount(evidence.getAccountId(), totals, account.getPayoutCount(), account.getNewestKey(), stamp);
        write(before, after, stamp);
    }

    /** Moves a payout into a batch, or out of one with {@code batchPosition} 0. Clients see no change. */
    void setBatchPosition(StoredPayout before, long batchPosition, RecordStamp stamp) {
        write(before, before.toBuilder().setBatchPosition(batchPosition).build(), stamp);
    }

    private static StoredPayout.Builder setVersion(StoredPayout.Builder payout, RecordStamp stamp) {
        return payout.setVersionEpoch(stamp.epoch())
                .setVersion(stamp.position())
                .setUpdatedAtMs(Math.max(payout.getUpdatedAtMs(), stamp.timestampMs()));
    }

    private void writeAccount(
            String accountId, List<Total> totals, long payoutCount, String newestKey, RecordStamp stamp) {
        state.tables.accounts.put(
                accountId,
                StoredAccount.newBuilder()
                        .setPayoutCount(payoutCount)
                        .addAllTotals(totals)
                        .setNewestKey(newestKey)
                        .setVersionEpoch(stamp.epoch())
                        .setVersion(stamp.position())
                        .build());
    }

    private void write(StoredPayout before, StoredPayout after, RecordStamp stamp) {
        StateTables tables = state.tables;
        tables.payouts.put(after.getEvidence().getIdempotencyKey(), after);
        addToLedgers(before, -1);
        addToLedgers(after, 1);

        int pendingChange = compare(before.getState() == PayoutState.PENDING, after.getState() == PayoutState.PENDING);
        updateIndex(tables.pending, pendingChange, after);
        updateIndex(
                tables.awaitingReceipt,
                compare(PayoutRules.isAwaitingReceipt(before), PayoutRules.isAwaitingReceipt(after)),
                after);
        StateHeader.Builder header = tables.header;
        header.setPendingCount(header.getPendingCount() + pendingChange);
        header.setUncertainCount(header.getUncertainCount()
                + compare(before.getState() == PayoutState.UNCERTAIN, after.getState() == PayoutState.UNCERTAIN));
        header.setUnresolvedCount(
                header.getUnresolvedCount() + compare(isOpenUnresolved(before), isOpenUnresolved(after)));
        header.setLateReceiptCount(
                header.getLateReceiptCount() + compare(before.getLateReceipt(), after.getLateReceipt()));
        for (StateListener listener : state.getListeners()) {
            listener.onPayoutChanged(after, stamp.position());
        }
    }

    private void addToLedgers(StoredPayout payout, int sign) {
        for (int index = 0; index < payout.getLedgersCount(); index++) {
            Ledger ledger = state.ledgers.getForUpdate(payout.getLedgers(index).getLedgerEpoch());
            Totals.add(ledger.totals, payout.getEvidence(), payout.getState(), payout.getGapStatus(), sign);
        }
    }

    private static boolean isOpenUnresolved(StoredPayout payout) {
        return payout.getGapStatus() == GapStatus.UNRESOLVED && !payout.hasResolvedBy();
    }

    /** Returns 1 if a condition became true, -1 if it became false, and otherwise 0. */
    private static int compare(boolean before, boolean after) {
        return Boolean.compare(after, before);
    }

    private static void updateIndex(PositionTable<String> index, int change, StoredPayout payout) {
        if (change > 0) {
            index.insert(payout.getCommitPosition(), payout.getEvidence().getIdempotencyKey());
        } else if (change < 0) {
            index.delete(payout.getCommitPosition());
        }
    }
}
