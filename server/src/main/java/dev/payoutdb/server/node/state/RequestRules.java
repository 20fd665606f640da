package dev.payoutdb.server.node.state;

import dev.payoutdb.core.lifecycle.Decisions;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.Optional;

/** Turns a request about one payout into its event. The primary and the application of the record decide by the same rules. */
public final class RequestRules {
    private RequestRules() {}

    /** Returns the event of a cancellation by key, unless {@code payout} only looks unsent. */
    public static Optional<PayoutEvent> createCancellation(
            ShardState state, StoredPayoutOrBuilder payout, Attribution requester) {
        PayoutLifecycle lifecycle = PayoutLifecycle.from(payout);
        if (lifecycle.isQueued() && !state.isCancellable(payout)) {
            return Optional.empty();
        }
        // A restore may have lost both the proof that an uncertain payout is unsent, and the cancellation that followed
        // it.
        boolean isDeferred = lifecycle.isQueued()
                ? state.defersCancellations()
                : lifecycle.isOpen() && state.getLedgers().mayRepeatLostActions();
        return Optional.of(
                isDeferred ? new PayoutEvent.CancellationDeferred(requester) : new PayoutEvent.Cancelled(requester));
    }

    public static PayoutEvent createResolution(
            ShardState state, StoredPayoutOrBuilder payout, Resolution resolution, Attribution operator) {
        return new PayoutEvent.Resolved(
                new Decisions.Resolution(resolution.getState(), operator, resolution.getBankConfirmation()),
                mayCloseUnsent(state, payout));
    }

    /** Returns whether {@code resolution} closes {@code payout}. */
    public static boolean permitsResolution(ShardState state, StoredPayoutOrBuilder payout, Resolution resolution) {
        long expectedVersion = resolution.getExpectedVersion();
        return (state.getVersion(payout) == expectedVersion
                        || (mayLackResolution(state, payout)
                                && state.getLedgers().mayBeLostVersion(expectedVersion)))
                && permitsResult(state, payout, resolution.getState());
    }

    static boolean permitsResult(ShardState state, StoredPayoutOrBuilder payout, PayoutState result) {
        return PayoutLifecycle.from(payout).permitsResolution(result, mayCloseUnsent(state, payout));
    }

    /** Returns why an operator may not record {@code result} for {@code payout}. */
    public static Optional<String> findResolutionRefusal(
            ShardState state, StoredPayoutOrBuilder payout, PayoutState result) {
        return PayoutLifecycle.from(payout).findResolutionRefusal(result, mayCloseUnsent(state, payout));
    }

    private static boolean mayCloseUnsent(ShardState state, StoredPayoutOrBuilder payout) {
        return (PayoutRules.isProvenUnsent(payout) && payout.getGapStatus() == GapStatus.UNRESOLVED)
                || mayLackResolution(state, payout);
    }

    /** Returns whether {@code payout} may look unsent only because its batch and its resolution are lost, and it has no receipt. */
    private static boolean mayLackResolution(ShardState state, StoredPayoutOrBuilder payout) {
        return state.getLedgers().awaitsLostActions()
                && (state.isCancellable(payout) || isStoppedSinceLoss(state, payout));
    }

    /** The repeated cancellation of a pay run stops a payout that the lost cancellation found uncertain. */
    private static boolean isStoppedSinceLoss(ShardState state, StoredPayoutOrBuilder payout) {
        PayoutLifecycle lifecycle = PayoutLifecycle.from(payout);
        return lifecycle.isCancelledUnsent()
                && lifecycle.isStoppedByPayRun()
                && state.getLedgers().mayBeLostVersion(state.getVersion(payout))
                && state.permits(ShardOperation.PROVE_UNSENT);
    }
}
