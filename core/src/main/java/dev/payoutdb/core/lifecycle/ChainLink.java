package dev.payoutdb.core.lifecycle;

/**
 * A payout's position in its chain of replacements. A chain is one wage.
 *
 * @param replacedBy the key of its replacement, or empty
 */
public record ChainLink(String replacedBy, EarlierPayment earlierPayment) {
    public static final ChainLink NONE = new ChainLink("", EarlierPayment.NONE);

    /** Whether the payouts that this one replaces, directly or through the chain, have paid the wage. */
    public enum EarlierPayment {
        NONE,
        /** Only a conflicting receipt says so. */
        DISPUTED,
        PAID
    }
}
