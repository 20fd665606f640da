package dev.payoutdb.server.node.state;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Optional;

/** Adds to a payout in a reply the allowed actions that depend on its chain, its pay run or its shard. */
final class ShardActions {
    private ShardActions() {}

    /** Reads no account's history, so that a listing's time does not depend on it. {@link ReplacementRules#findRefusal} does. */
    static StoredPayout addActions(ShardState state, StoredPayout payout) {
        if (isOrdinary(state, payout)) {
            return payout;
        }
        StoredPayout.Builder shown = payout.toBuilder().setIsHeld(state.isHeld(payout));
        addResolution(state, shown, PayoutState.PAID, PayoutAction.RESOLVE_AS_PAID);
        addResolution(state, shown, PayoutState.DECLINED, PayoutAction.RESOLVE_AS_DECLINED);
        addResolution(state, shown, PayoutState.CANCELLED, PayoutAction.RESOLVE_AS_CANCELLED);
        if (PayoutOutcomes.getWageStatus(payout).isPayable()
                && ReplacementRules.findChainRefusal(state, payout, "").isEmpty()) {
            shown.addShardActions(PayoutAction.REPLACE);
            findReissueRefusal(state, payout)
                    .ifPresentOrElse(shown::setReissueRefusal, () -> shown.addShardActions(PayoutAction.REISSUE));
        }
        if (ReplacementRules.permitsWriteOff(state, payout)) {
            shown.addShardActions(PayoutAction.WRITE_OFF);
        }
        return shown.build();
    }

    /** Nearly every payout that is written or read gets nothing from {@link #addActions}, and is shown as it is stored. */
    static boolean isOrdinary(ShardState state, StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PAID
                || (payout.getState() == PayoutState.SUBMITTED
                        && payout.getSettlementWait() == SettlementWait.NOT_OVERDUE)
                || (payout.getState() == PayoutState.PENDING
                        && payout.getGapStatus() != GapStatus.UNRESOLVED
                        && !state.isHeld(payout)
                        && !(state.getHeader().getOutboxPaused()
                                && state.getLedgers().awaitsLostActions()));
    }

    private static void addResolution(
            ShardState state, StoredPayout.Builder shown, PayoutState result, PayoutAction action) {
        if (RequestRules.permitsResult(state, shown, result)) {
            shown.addShardActions(action);
        }
    }

    private static Optional<String> findReissueRefusal(ShardState state, StoredPayout payout) {
        Optional<String> refusal =
                Reissues.isUnresolvedReissue(payout) ? Optional.empty() : Reissues.findRefusal(payout);
        return refusal.or(() -> ReplacementRules.findHoldRefusal(state, payout))
                .or(() -> ReplacementRules.findChainRefusal(
                        state, payout, Reissues.deriveKey(payout.getEvidence().getIdempotencyKey())));
    }
}
