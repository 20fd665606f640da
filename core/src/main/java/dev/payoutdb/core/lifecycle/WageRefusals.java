package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.lifecycle.Decisions.WriteOff;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Explains why a wage is not {@linkplain WageStatus#isPayable payable}. */
public final class WageRefusals {
    private WageRefusals() {}

    /** Returns why no new payout may name {@code original} in {@code replaces}. */
    public static Optional<String> findRefusal(StoredPayoutOrBuilder original) {
        return findRefusal(original, PayoutLifecycle.from(original));
    }

    /**
     * As {@link #findRefusal(StoredPayoutOrBuilder)}, for a replacement whose key is withheld. It is never sent, so neither a
     * write-off nor the dispute of its chain's withheld keys is an obstacle.
     */
    public static Optional<String> findRefusalForWithheldKey(StoredPayoutOrBuilder original) {
        PayoutLifecycle state = PayoutLifecycle.from(original);
        List<ConflictingReceipt> identified = state.conflicts().receipts().stream()
                .filter(Conflicts::isIdentified)
                .toList();
        if (identified.size() < state.conflicts().receipts().size()) {
            state = state.withConflicts(state.conflicts().withReceipts(identified));
            if (state.chain().earlierPayment() == EarlierPayment.DISPUTED) {
                state = state.withChain(new ChainLink(state.chain().replacedBy(), EarlierPayment.NONE));
            }
        }
        return findRefusal(original, state.withDecisions(state.decisions().withWriteOff(WriteOff.None.INSTANCE)));
    }

    private static Optional<String> findRefusal(StoredPayoutOrBuilder original, PayoutLifecycle state) {
        return Optional.ofNullable(
                switch (state.getWageStatus()) {
                    case FAILED, CANCELLED -> null;
                    case PENDING, UNCERTAIN, SUBMITTED, PAID ->
                        "Only a cancelled, declined or returned payout can be replaced. This one has state=%s."
                                .formatted(state.getState().name().toLowerCase(Locale.ROOT));
                    case PAID_EARLIER -> "The payout replaces one that the bank has paid, so it needs no replacement.";
                    case REPLACED ->
                        "The payout already has a replacement: replaced_by=%s."
                                .formatted(state.chain().replacedBy());
                    case WRITTEN_OFF -> describeWriteOff(original);
                    case DISPUTED, CANCELLED_DISPUTED -> describeDispute(original, state);
                });
    }

    private static String describeDispute(StoredPayoutOrBuilder original, PayoutLifecycle state) {
        if (state.chain().earlierPayment() == EarlierPayment.DISPUTED) {
            return "The bank may have paid a payout that this one replaces: see state and conflicting_receipts of %s and its predecessors. Wait for the result of a submitted one. If the bank confirms that conflicting receipts moved no money, settle that conflict with receipts_reversed first."
                    .formatted(original.getEvidence().getReplaces());
        }
        return state.isDeclinedWithoutReceipt()
                ? "The bank has no receipt of this decline. If it confirms that it will never pay the payout, resolve it as cancelled, and then replace it."
                : describePayingConflict(state.conflicts().findPaying().orElseThrow());
    }

    public static String describeWriteOff(StoredPayoutOrBuilder payout) {
        return "The payout %s was written off by %s: %s. If the wage is owed after all, pay it under a new key without replaces."
                .formatted(
                        payout.getEvidence().getIdempotencyKey(),
                        payout.getWrittenOffBy().getActor(),
                        payout.getWrittenOffBy().getReason());
    }

    public static String describePayingConflict(ConflictingReceipt conflict) {
        return "The bank may have paid this key: see receipt_id=%s in conflicting_receipts. If the bank confirms that it moved no money, settle the conflict with receipts_reversed first."
                .formatted(conflict.getReceiptId());
    }
}
