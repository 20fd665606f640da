# A return that release 0.4.0 had stored as a conflict counted as a payment

**Found by** a model, testing the upgrade.

**How it showed.** The return had a key and no echo. After the upgrade, a payout that an operator had resolved stayed `paid`. An ordinary one was owed, but `reissue` refused it, naming the return as a possible payment.

**Cause.** Reading the return correctly left the conflict of the earlier, invalid reading.

**Fix.** A return removes the conflict without an amount that has its own receipt ID, as a receipt already did.

**Cost.** None.

**Test.** `ReplacementRulesTest.removesTheConflictThatRelease040StoredForAReturn`.
