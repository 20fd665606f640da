package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardState;

/**
 * Decides whether a payout may enter a batch that is handed over. It judges the wage's whole chain, because a cancelled or replaced
 * payout may have been delivered by other means, and a failed one may have been paid after all. See journal/send-gate.md.
 */
final class SendGate {
    private final ShardState state;
    private final OutageReads reads;
    private final ReplacementGate replacements;

    SendGate(ShardState state, OutageReads reads, ReplacementGate replacements) {
        this.state = state;
        this.reads = reads;
        this.replacements = replacements;
    }

    /** Returns whether {@code payout} may be sent now, if an outage holds the wages with a payout up to {@code heldPosition}. */
    boolean takePermit(StoredPayoutOrBuilder payout, long heldPosition) {
        for (StoredPayoutOrBuilder member = payout;
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (reads.holdsPayout(member) || member.getCommitPosition() <= heldPosition) {
                return false;
            }
        }
        return replacements.takePermit(payout);
    }
}
