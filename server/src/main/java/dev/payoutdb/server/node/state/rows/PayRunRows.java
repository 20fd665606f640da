package dev.payoutdb.server.node.state.rows;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payrun.PayRunTable;

/** Keeps the counts that relate a pay run's payouts to its rows. A row is a payout together with its replacements in the run. */
final class PayRunRows {
    private PayRunRows() {}

    /** Counts {@code payout}, which has just been created or adopted, and may connect two rows of its run. */
    static void linkPayout(ShardState state, StoredPayoutOrBuilder payout, boolean linksReplacement) {
        PayRunTable payRuns = state.tables.payRuns;
        PayoutEvidence evidence = payout.getEvidence();
        StoredPayoutOrBuilder original = state.findReplacedPayout(evidence);
        if (original != null) {
            payRuns.recordReplacement(original.getEvidence(), evidence);
        }
        if (linksReplacement && !payout.getReplacedBy().isEmpty()) {
            payRuns.recordReplacement(
                    evidence, state.getPayoutView(payout.getReplacedBy()).getEvidence());
        }
        int paidCount = countPaidDirections(state, payout) + (payout.getState() == PayoutState.PAID ? 1 : 0);
        if (paidCount > 1) {
            payRuns.addDuplicatePayments(evidence.getPayRunId(), paidCount - 1);
        }
    }

    /** Counts that {@code payout} has entered ({@code paidChange} 1) or left (-1) the state paid. */
    static void recordPaidChange(ShardState state, StoredPayoutOrBuilder payout, int paidChange) {
        if (paidChange != 0 && countPaidDirections(state, payout) > 0) {
            state.tables.payRuns.addDuplicatePayments(payout.getEvidence().getPayRunId(), paidChange);
        }
    }

    /** Returns 1 if the row of {@code payout} has an earlier paid payout, plus 1 if it has a later one. */
    private static int countPaidDirections(ShardState state, StoredPayoutOrBuilder payout) {
        if (payout.getEvidence().getReplaces().isEmpty()
                && payout.getReplacedBy().isEmpty()) {
            return 0;
        }
        return (PayoutRules.hasPaidPredecessor(payout, state::findPayoutView) ? 1 : 0)
                + (PayoutRules.reachesPaidPayout(payout, StoredPayoutOrBuilder::getReplacedBy, state::findPayoutView)
                        ? 1
                        : 0);
    }
}
