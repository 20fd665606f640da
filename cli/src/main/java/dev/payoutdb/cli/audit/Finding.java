package dev.payoutdb.cli.audit;

import java.util.Locale;

/** A disagreement between the database and the provider's log, or a worker who is paid twice or not at all. */
record Finding(Kind kind, String idempotencyKey, String detail) {
    enum Kind {
        /** The key arrived at the provider more than once. */
        DUPLICATE,
        RECEIPT_WITHOUT_PAYOUT,
        PAID_WITHOUT_RECEIPT,
        /** The amount or the currency differs. */
        DIFFERING_AMOUNT,
        /** The account, the result or the receipt's ID differs. */
        DIFFERING_RECORD,
        /** The payout is still pending or uncertain, although it has a receipt. */
        UNRECORDED_RECEIPT,
        /** A record of the log cannot be read as a receipt. It is in no sum. */
        INVALID_RECEIPT,
        /** The provider paid a payout whose replacement is paid too, or may still be. */
        PAID_AND_REPLACED,
        /** The payout is owed, and is uncertain, unresolved, declined or cancelled. */
        UNPAID;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
