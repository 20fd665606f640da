package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.lifecycle.Decisions.Cancellation;
import dev.payoutdb.core.proto.Attribution;
import org.jspecify.annotations.Nullable;

/** The transitions of the outbox. */
final class SendTransitions {
    private SendTransitions() {}

    static PayoutLifecycle apply(PayoutLifecycle state, PayoutEvent.SendEvent event) {
        return switch (event) {
            case PayoutEvent.Batched batched -> state.isQueued() ? applyBatch(state, batched) : state;
            case PayoutEvent.Unanswered _ -> state.withSend(state.send().leaveOutbox());
            case PayoutEvent.ProvenUnsent proof -> applyProof(state, proof);
            case PayoutEvent.Contradicted _ -> state.isOpen() ? state.withSend(SendStatus.Withheld.INSTANCE) : state;
        };
    }

    private static PayoutLifecycle applyBatch(PayoutLifecycle state, PayoutEvent.Batched batched) {
        return isCancelled(state, batched.payRunCancellation()) || batched.isCountermanded()
                ? stop(state, batched.payRunCancellation())
                : state.withSend(new SendStatus.InBatch(batched.batchPosition()));
    }

    private static PayoutLifecycle applyProof(PayoutLifecycle state, PayoutEvent.ProvenUnsent proof) {
        if (state.send().getBatchPosition() != proof.batchPosition() || !(state.bank() instanceof BankResult.None)) {
            return state;
        }
        if (state.hasResult() || !state.conflicts().receipts().isEmpty()) {
            return state.withSend(SendStatus.Withheld.INSTANCE);
        }
        return isCancelled(state, proof.payRunCancellation()) || state.chain().earlierPayment() != EarlierPayment.NONE
                ? stop(state, proof.payRunCancellation())
                : state.withSend(SendStatus.Queued.INSTANCE);
    }

    private static boolean isCancelled(PayoutLifecycle state, @Nullable Attribution payRunCancellation) {
        return payRunCancellation != null || state.decisions().cancellation() instanceof Cancellation.Deferred;
    }

    /** Stops a payout that is proven unsent. Its own deferred cancellation precedes that of {@code indirectRequester}. */
    static PayoutLifecycle stop(PayoutLifecycle state, @Nullable Attribution indirectRequester) {
        Decisions decisions = state.decisions();
        Cancellation cancellation = switch (decisions.cancellation()) {
            case Cancellation.Deferred(Attribution requester) -> new Cancellation.ByKey(requester);
            case Cancellation.None _ ->
                indirectRequester == null ? Cancellation.None.INSTANCE : new Cancellation.Indirect(indirectRequester);
            case Cancellation.ByKey _, Cancellation.Indirect _ -> decisions.cancellation();
        };
        return state.withSend(SendStatus.Stopped.INSTANCE).withDecisions(decisions.withCancellation(cancellation));
    }
}
