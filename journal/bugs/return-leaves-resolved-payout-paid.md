# A return left a resolved payout paid

**Found by** a model, testing pay runs.

**How it showed.** A receipt had a padded account number, so an operator resolved the payout as `paid`. The bank then returned the whole amount. The payout stayed `paid`, its
run was fully paid, and no alarm was raised.

**Cause.** The return only marked the conflicting receipt as reversed, although that receipt was the only ground for the resolution. `conflict settle --receipts-reversed` did the same.

**Fix.** A payout that is `paid` without a receipt of its own becomes `uncertain` again once its last paying receipt is reversed. That is its state if the return precedes the resolution. It
is owed, and can be resolved as cancelled and reissued. `ReturnRepair` does the same for rows that 0.4.0 has stored, if this cluster sent them. No index finds the others.

**Not built.** Making it `declined` at once. The conflicting receipt may have been another payment, and the payout's own request may still arrive.

**Cost.** The payout no longer shows the first resolution. The action log keeps it.

**Test.** `ReturnTransitionsTest.reopensAResolvedPayoutOnlyIfItsConflictingReceiptIsWhollyReturned` and `reopensAResolvedPayoutWhoseReceiptAnOperatorRecordsAsReversed`.
