package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.ShardState;

/**
 * Decides whether a payout may enter a batch that is handed over. It judges the wage's whole chain, because a cancelled or replaced
 * payout may have been delivered by other means, and a failed one may have been paid after all. See journal/send-gate.md.
 */
final class SendGate {
    /** An account whose cancelled payouts are further back than this waits without a longer search. */
    private static final int MAX_EARLIER_PAYOUTS = 200;

    private final ShardState state;
    private final OutageGuard outageGuard;
    private final OutageReads reads;
    private final ReplacementGate replacements;

    SendGate(ShardState state, OutageGuard outageGuard, ReplacementGate replacements) {
        this.state = state;
        this.outageGuard = outageGuard;
        reads = outageGuard.getReads();
        this.replacements = replacements;
    }

    /** Returns whether {@code payout} may be sent now, if an outage holds the wages with a payout up to {@code heldPosition}. */
    boolean takePermit(StoredPayoutOrBuilder payout, long heldPosition) {
        for (StoredPayoutOrBuilder member = payout;
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (reads.holdsPayout(member)
                    || member.getCommitPosition() <= heldPosition
                    || (member.getEvidence().getReplaces().isEmpty() && followsHeldCancellation(member))) {
                return false;
            }
        }
        return replacements.takePermit(payout);
    }

    /** Any later payout of an account may be the correction of its cancelled one, although it names no original. */
    private boolean followsHeldCancellation(StoredPayoutOrBuilder payout) {
        boolean isWaiting = outageGuard.isWaiting();
        StoredAccount account = isWaiting || reads.getHeldPosition(false) > 0
                ? state.findAccount(payout.getEvidence().getAccountId())
                : null;
        long cancelledCount = account == null
                ? 0
                : account.getTotalsList().stream()
                        .filter(total -> total.getState() == PayoutState.CANCELLED)
                        .mapToLong(Total::getCount)
                        .sum();
        String key = payout.getPreviousKey();
        for (int count = 0; cancelledCount > 0 && !key.isEmpty(); count++) {
            StoredPayoutOrBuilder earlier = state.getPayoutView(key);
            boolean isCancelled = earlier.getState() == PayoutState.CANCELLED;
            boolean mayBeDelivered = isCancelled && earlier.getVersion() > outageGuard.getWaitId();
            if ((mayBeDelivered || count == MAX_EARLIER_PAYOUTS) && (isWaiting || reads.holdsPayout(earlier))) {
                return true;
            }
            cancelledCount -= isCancelled ? 1 : 0;
            key = earlier.getPreviousKey();
        }
        return false;
    }
}
