package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.Receipt;
import org.jspecify.annotations.Nullable;

/** Something that happens to a payout. An event has every fact about the shard that its transition needs. */
public sealed interface PayoutEvent {
    /** An event of the outbox. */
    sealed interface SendEvent extends PayoutEvent {}

    /** An entry of the bank's log. */
    sealed interface BankEvent extends PayoutEvent {}

    /** A request of an operator or a client. */
    sealed interface DecisionEvent extends PayoutEvent {}

    /** A change of another payout of the same wage. */
    sealed interface ChainEvent extends PayoutEvent {}

    /**
     * A batch names the payout.
     *
     * @param payRunCancellation who has cancelled its pay run
     * @param isCountermanded whether a decision about an earlier payout of its chain forbids the payment
     */
    record Batched(long batchPosition, @Nullable Attribution payRunCancellation, boolean isCountermanded)
            implements SendEvent {}

    /** Its batch is overdue, or has ended without a receipt for it. */
    record Unanswered() implements SendEvent {}

    /** The batch has not sent the payout, and never will. */
    record ProvenUnsent(long batchPosition, @Nullable Attribution payRunCancellation) implements SendEvent {}

    /** A source reports an arrival that the log cannot explain. */
    record Contradicted() implements SendEvent {}

    /**
     * The circumstances in which an entry of the bank's log is applied. A return needs them, and any entry can release a deferred one.
     *
     * @param isPayoutOfEarlierRules whether a release before 0.5.0 created the payout
     * @param isVersionOfEarlierRules whether such a release made its last change
     */
    record Reading(long timestampMs, boolean isPayoutOfEarlierRules, boolean isVersionOfEarlierRules) {}

    /** The bank has accepted, paid or declined exactly this payment. */
    record Arrived(Receipt receipt, Reading reading) implements BankEvent {}

    /** The bank has an entry with this key that is unreadable, or is for other content. */
    record Conflicted(ConflictingReceipt conflict, Reading reading) implements BankEvent {}

    /** The bank says that money came back. {@code matchesPayout} holds if the entry echoes the whole payment, or has no echo. */
    record Returned(PayoutReturn entry, boolean matchesPayout, Reading reading) implements BankEvent {}

    /** The bank has accepted the payout, and has shown no result in time. */
    record ResultOverdue() implements BankEvent {}

    /** The receipt for which its key was withheld has turned out to be that of a replacement. */
    record WithheldKeyExplained() implements BankEvent {}

    /** With {@code mayCloseUnsent}, a payout that looks unsent may be resolved too, as after a lost batch. */
    record Resolved(Decisions.Resolution resolution, boolean mayCloseUnsent) implements DecisionEvent {}

    record ConflictSettled(Attribution operator, boolean areReceiptsReversed) implements DecisionEvent {}

    /** A cancellation names its key, and the shard knows every send. */
    record Cancelled(Attribution requester) implements DecisionEvent {}

    /** A cancellation names its key, and the shard cannot confirm yet that it is unpaid. */
    record CancellationDeferred(Attribution requester) implements DecisionEvent {}

    /** With {@code followsWriteOff}, an operator has written off an earlier payout of its chain. */
    record PayRunCancelled(Attribution requester, boolean followsWriteOff) implements DecisionEvent {}

    record WrittenOff(Attribution operator) implements DecisionEvent {}

    record Replaced(String replacementKey) implements ChainEvent {}

    record EarlierPaymentChanged(ChainLink.EarlierPayment earlierPayment) implements ChainEvent {}

    /** Its chain has got a second payment, or has only one again. */
    record ChainPaymentsChanged(boolean isPaidTwice) implements ChainEvent {}
}
