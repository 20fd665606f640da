package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    static boolean hasPaidPredecessor(
            StoredPayoutOrBuilder payout, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return reachesPaidPayout(payout, member -> member.getEvidence().getReplaces(), payoutFinder);
    }

    /** Returns 1 if the row of {@code payout} has an earlier paid payout, plus 1 if it has a later one. */
    private static int countPaidDirections(ShardState state, StoredPayoutOrBuilder payout) {
        return (hasPaidPredecessor(payout, state::findPayoutView) ? 1 : 0)
                + (reachesPaidPayout(payout, StoredPayoutOrBuilder::getReplacedBy, state::findPayoutView) ? 1 : 0);
    }

    private static boolean reachesPaidPayout(
            StoredPayoutOrBuilder payout,
            Function<StoredPayoutOrBuilder, String> nextKeyGetter,
            Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        String payRunId = payout.getEvidence().getPayRunId();
        String key = payRunId.isEmpty() ? "" : nextKeyGetter.apply(payout);
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder member = payoutFinder.apply(key);
            if (member == null || !member.getEvidence().getPayRunId().equals(payRunId)) {
                return false;
            }
            if (member.getState() == PayoutState.PAID) {
                return true;
            }
            key = nextKeyGetter.apply(member);
        }
        return false;
    }
}
