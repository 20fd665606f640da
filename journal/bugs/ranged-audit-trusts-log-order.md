# A ranged audit missed receipts that were logged out of order

**Found by** a model, reading the manual for documented limits.

**Symptom.** The bank logged a receipt without a payout after a page of later ones. `audit --before` said "Balanced".

**Cause.** The audit started at a receipt from before the range, and stopped at the first page after it.

**Fix.** It reads the whole log, and keeps the receipts in the range. `--assume-ordered-log` selects the earlier search.

**Rejected.** Reading everything only after seeing disorder. One misplaced receipt in the skipped part shows nowhere else.

**Cost.** By default, a ranged audit takes as long as one pass over the bank's log. Its payouts, lookups and temporary files still follow the range.

**Test.** `InvalidReceiptTest.findsReceiptOfTheRangeThatIsLoggedAfterALaterOne`.
