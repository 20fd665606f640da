package dev.payoutdb.core.payout;

import dev.payoutdb.core.lifecycle.Decisions;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;

/** Shorthands for what a row's {@link WageStatus} says, and for a whole pay run. */
public final class PayoutOutcomes {
    private PayoutOutcomes() {}

    public static WageStatus getWageStatus(StoredPayoutOrBuilder payout) {
        return PayoutLifecycle.from(payout).getWageStatus();
    }

    public static boolean isOwed(StoredPayoutOrBuilder payout) {
        return getWageStatus(payout).isOwed();
    }

    public static boolean needsReplacement(StoredPayoutOrBuilder payout) {
        return getWageStatus(payout).needsReplacement();
    }

    public static boolean mayBePaid(StoredPayoutOrBuilder payout) {
        return PayoutLifecycle.from(payout).mayBePaid();
    }

    /** Unlike {@link WageStatus#WRITTEN_OFF}, this also holds for a payout that is replaced or paid. */
    public static boolean isWrittenOffByOperator(StoredPayoutOrBuilder payout) {
        return PayoutLifecycle.from(payout).decisions().writeOff() instanceof Decisions.WriteOff.ByOperator;
    }

    /** Returns whether each row of {@code run} is paid. A row is a payout together with its replacements in the run. */
    public static boolean areAllRowsPaid(StoredPayRun run) {
        long paidCount = run.getTotalsList().stream()
                .filter(total -> total.getState() == PayoutState.PAID)
                .mapToLong(Total::getCount)
                .sum();
        return paidCount - run.getDuplicatePaymentCount() >= run.getPayoutCount() - run.getReplacementCount();
    }
}
