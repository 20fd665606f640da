# A late receipt made two runs' `fully_paid` wrong

**Found by** a model, testing the clients' view of wages.

**Symptom.** A payout was resolved as cancelled, replaced in another run, and then paid. Its run was not fully paid. The other run, whose only payout was cancelled, was.

**Cause.** `fully_paid` was inferred from the absence of owed, withdrawn and replaced payouts. An unneeded replacement is none of those, and a replaced payout can be paid.

**Fix.** `PayoutOutcomes.areAllRowsPaid` compares the number of paid rows with the number of rows. Counting paid payouts would let a row that was paid twice hide an unpaid one, so each run also has `duplicate_payment_count`.
A payout that links its chain to a rebuilt replacement of its run now counts that replacement too.

**Cost.** One more stored field, which the upgrade derives. The count assumes one replacement for each payout, so it can be off where a restore has left two and the wage was paid twice.

**Tests.** `WagePropertyTest.countsPaidRowsAfterFalseResolutions` and `ReplacementRulesTest.countsADuplicatePaymentThatJoinsThePayRunLater`. The other property test cannot reach the case, because its operator makes only true statements.
