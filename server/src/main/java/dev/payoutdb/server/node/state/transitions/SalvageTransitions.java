package dev.payoutdb.server.node.state.transitions;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.LedgerSalvage;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.Salvage;
import dev.payoutdb.core.proto.SalvageDismissal;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.core.proto.SalvagedPayout;
import dev.payoutdb.server.node.state.SalvageRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.SalvageTable;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.function.Predicate;

/** Applies the records that list and dismiss salvaged payouts. None of them creates or changes a payout. */
final class SalvageTransitions {
    /** A source has a few parts at a time. One whose log still grows has a new part at each read. */
    private static final int MAX_PARTS_PER_SOURCE = 16;

    private final ShardState state;
    private final ShardRows rows;

    SalvageTransitions(ShardState state, ShardRows rows) {
        this.rows = rows;
        this.state = state;
    }

    void applySalvage(Salvage salvage, RecordStamp stamp) {
        SalvageTable table = state.getSalvage();
        switch (salvage.getItemCase()) {
            case PAYOUT -> applyPayout(salvage, stamp);
            case CLOSED_KEY ->
                table.listEntries(salvage.getClosedKey())
                        .forEach(entry -> table.putEntry(entry.toBuilder()
                                .setPayout(entry.getPayout().toBuilder().setClosed(true))
                                .build()));
            case CANCELLED_PAY_RUN_ID -> table.markPayRunCancelled(salvage.getCancelledPayRunId());
            case COMPLETED_PART_ID -> applyCompletedPart(salvage, stamp);
            case ITEM_NOT_SET -> throw new IllegalStateException("Unknown salvage at position=" + stamp.position());
        }
    }

    private void applyPayout(Salvage salvage, RecordStamp stamp) {
        SalvagedPayout payout = salvage.getPayout();
        SalvageTable table = state.getSalvage();
        SalvageRow.Entry known = table.findEntry(payout.getEvidence()).orElse(null);
        if (known != null) {
            table.putEntry(known.toBuilder()
                    .setPayout(SalvageRules.mergePayouts(known.getPayout(), payout))
                    .build());
        } else if (!SalvageRules.isStored(state, payout.getEvidence())) {
            table.putEntry(SalvageRow.Entry.newBuilder()
                    .setPayout(payout)
                    .setPosition(stamp.position())
                    .setLedgerEpoch(salvage.getLedgerEpoch())
                    .setSource(salvage.getSource())
                    .build());
            LedgerSalvage.Builder summary = getSummary(salvage.getLedgerEpoch());
            summary.setCount(summary.getCount() + 1);
            addMissingCount(summary, 1);
        }
    }

    private void applyCompletedPart(Salvage salvage, RecordStamp stamp) {
        LedgerSalvage.Builder summary = getSummary(salvage.getLedgerEpoch());
        Predicate<LedgerSalvage.Part> isOfSource = part -> part.getSource().equals(salvage.getSource());
        if (summary.getPartsList().stream().filter(isOfSource).count() >= MAX_PARTS_PER_SOURCE) {
            summary.removeParts(Iterables.indexOf(summary.getPartsList(), isOfSource::test));
        }
        summary.addParts(LedgerSalvage.Part.newBuilder()
                .setSource(salvage.getSource())
                .setId(salvage.getCompletedPartId())
                .setPosition(stamp.position()));
    }

    /** Is called for each new payout, and reads no row unless a salvaged payout is missing. */
    void countNewPayout(PayoutEvidence evidence) {
        if (rows.getHeader().getMissingSalvageCount() > 0) {
            state.getSalvage().findEntry(evidence).ifPresent(entry -> {
                LedgerSalvage.Builder summary = getSummary(entry.getLedgerEpoch());
                addMissingCount(summary, entry.getPosition() > summary.getDismissalPosition() ? -1 : 0);
            });
        }
    }

    void applyDismissal(SalvageDismissal dismissal, Attribution operator, RecordStamp stamp) {
        LedgerSalvage.Builder summary = getSummary(dismissal.getLedgerEpoch());
        if (summary.getCount() == dismissal.getReviewedCount() && summary.getMissingCount() > 0) {
            addMissingCount(summary, -summary.getMissingCount());
            summary.setDismissalPosition(stamp.position()).setDismissedBy(operator);
        }
    }

    private LedgerSalvage.Builder getSummary(long ledgerEpoch) {
        return state.getLedgers().getForUpdate(ledgerEpoch).row.getSalvageBuilder();
    }

    private void addMissingCount(LedgerSalvage.Builder summary, long count) {
        summary.setMissingCount(summary.getMissingCount() + count);
        rows.getHeader().setMissingSalvageCount(rows.getHeader().getMissingSalvageCount() + count);
    }
}
