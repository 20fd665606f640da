# A reviewed conflict contradicted every later failover

**Found by** a model, testing the core.

**How it showed.** An operator settled a second receipt. After each later failover it was a contradiction of the empty ledger, which blocked the sign-off and all cancellations.

**Cause.** The comparison after a failover reads the bank's whole log, and `ReceiptVerifier` did not ask whether a mismatch had been reviewed.

**Fix.** A receipt that its payout lists as a conflict, with no conflict open, is no contradiction. After a forced failover or a restore it still is, because the lost history may have acted on it.

**Cost.** None.

**Test.** `EarlierOutcomeTest.findsNoContradictionInAReviewedConflict`.
