package dev.payoutdb.core.lifecycle;

/** What a payout says about its wage. This is the one definition of whether a wage is owed, and whether it may be paid. */
public enum WageStatus {
    PENDING,
    UNCERTAIN,
    SUBMITTED,
    PAID,
    /** A payout that this one replaces has paid the wage. */
    PAID_EARLIER,
    /** Its replacement has the wage's status. */
    REPLACED,
    /** The bank has not paid the wage, and never will. */
    FAILED,
    /** The payout has failed, but the bank may have paid the wage, or may still pay it. */
    DISPUTED,
    /** A client or the cancellation of its pay run has withdrawn the wage, and the bank has not paid it. */
    CANCELLED,
    /** As {@link #CANCELLED}, but the bank may have paid the wage. */
    CANCELLED_DISPUTED,
    /** An operator has stated that the wage is paid in another way, or is not owed. */
    WRITTEN_OFF;

    /** Returns whether a new payout may pay the wage, by naming this one in {@code replaces}. */
    public boolean isPayable() {
        return switch (this) {
            case FAILED, CANCELLED -> true;
            case PENDING,
                    UNCERTAIN,
                    SUBMITTED,
                    PAID,
                    PAID_EARLIER,
                    REPLACED,
                    DISPUTED,
                    CANCELLED_DISPUTED,
                    WRITTEN_OFF -> false;
        };
    }

    /** Returns whether the worker still waits for this payout, or for a replacement that does not exist yet. */
    public boolean isOwed() {
        return switch (this) {
            case PENDING, UNCERTAIN, SUBMITTED, FAILED, DISPUTED -> true;
            case PAID, PAID_EARLIER, REPLACED, CANCELLED, CANCELLED_DISPUTED, WRITTEN_OFF -> false;
        };
    }

    /** Returns whether the wage is owed, and this payout will not pay it. */
    public boolean needsReplacement() {
        return switch (this) {
            case FAILED, DISPUTED -> true;
            case PENDING,
                    UNCERTAIN,
                    SUBMITTED,
                    PAID,
                    PAID_EARLIER,
                    REPLACED,
                    CANCELLED,
                    CANCELLED_DISPUTED,
                    WRITTEN_OFF -> false;
        };
    }

    /** Returns whether a request has ended the debt without a payment. */
    public boolean isWithdrawn() {
        return switch (this) {
            case CANCELLED, CANCELLED_DISPUTED, WRITTEN_OFF -> true;
            case PENDING, UNCERTAIN, SUBMITTED, PAID, PAID_EARLIER, REPLACED, FAILED, DISPUTED -> false;
        };
    }
}
