# A return left a resolved payout paid

**Found by** a model, testing pay runs.

**How it showed.** A receipt had a padded account number, so an operator resolved the payout as `paid`. The bank then returned the whole amount. The payout stayed `paid`, its
run was fully paid, and no alarm was raised.

**Cause.** The return only marked the conflicting receipt as reversed, although that receipt was the only ground for the resolution. `conflict settle --receipts-reversed` did the same.

**Fix.** When the last paying receipt of a payout that is `paid` without a receipt of its own comes back, the payout is `declined` with that return, and can be reissued.
If only an operator says so, it becomes `uncertain` again, because no record of the bank supports a replacement. `ReturnRepair` reopens the rows that 0.4.0 has stored, if this
cluster sent them. No index finds the others, so they change when the first epoch after the upgrade reads the whole log again.

**First attempt.** The bank's return also made it `uncertain`. `pay --wait` then waited for a result that could never come, and an operator had to resolve the payout again.

**A new bug.** Under 0.4.0 an operator could repay such a wage only under an unlinked key. A model's review showed that the repair made it owed again, and `reissue` paid it twice. `reissue`
now refuses a payout of 0.4.0 with a conflicting receipt if its account has a later, unlinked payout of that release (`refusesToReissueAReturnedWageThatAnEarlierReleaseMayHaveRepaid`).

**Cost.** A reopened payout no longer shows the first resolution. The action log keeps it.

**Test.** `ReturnTransitionsTest.owesAResolvedPayoutOnlyIfItsConflictingReceiptIsWhollyReturned` and `reopensAResolvedPayoutWhoseReceiptAnOperatorRecordsAsReversed`.
