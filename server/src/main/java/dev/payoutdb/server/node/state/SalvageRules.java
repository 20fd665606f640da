package dev.payoutdb.server.node.state;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.SalvagedPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.SalvageTable;

/** Compares salvaged payouts with the shard's own. */
public final class SalvageRules {
    private SalvageRules() {}

    /** Returns whether the shard has a payout with the key and the payment of {@code evidence}. */
    public static boolean isStored(ShardState state, PayoutEvidence evidence) {
        StoredPayoutOrBuilder payout = state.findPayoutView(evidence.getIdempotencyKey());
        return payout != null && SalvageTable.isSamePayment(payout.getEvidence(), evidence);
    }

    /** Returns what the salvage has of a payout once {@code found} is added to {@code known}. */
    public static SalvagedPayout mergePayouts(SalvagedPayout known, SalvagedPayout found) {
        return known.toBuilder()
                .setBody(known.getBody().isEmpty() ? found.getBody() : known.getBody())
                .setClosed(known.getClosed() || found.getClosed())
                .build();
    }

    public static SalvageStatus getStatus(ShardState state, SalvageRow.Entry entry) {
        SalvagedPayout payout = entry.getPayout();
        PayoutEvidence evidence = payout.getEvidence();
        Ledger ledger = requireNonNull(state.getLedgers().find(entry.getLedgerEpoch()));
        if (isStored(state, evidence)) {
            return SalvageStatus.STORED;
        }
        if (entry.getPosition() < ledger.row.getSalvage().getDismissalPosition()) {
            return SalvageStatus.DISMISSED;
        }
        boolean needsReview = payout.getClosed()
                // Its approval may be missing, and the threshold that demanded one may be lost.
                || (evidence.hasHold()
                        && state.getPayRuns()
                                        .getHoldPart(
                                                evidence.getPayRunId(),
                                                evidence.getHold().getId())
                                        .getReleasedThroughPosition()
                                == 0)
                // The write-off of any payout of its chain may have stopped it, and its original may be lost.
                || !evidence.getReplaces().isEmpty()
                // The key has another payment here.
                || state.findPayoutView(evidence.getIdempotencyKey()) != null
                || state.getSalvage().isPayRunCancelled(evidence.getPayRunId())
                || state.getPayRuns().findCancellation(evidence) != null
                // Only that bank's log could show that the payout is unsent.
                || state.getLedgers().getAll().stream().anyMatch(any -> any.row.getWaivedProvidersCount() > 0);
        if (needsReview) {
            return SalvageStatus.NEEDS_REVIEW;
        }
        return payout.getBody().isEmpty() ? SalvageStatus.NO_DESTINATION : SalvageStatus.PAYABLE;
    }
}
