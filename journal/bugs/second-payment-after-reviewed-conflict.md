# A second payment raised no alarm if the first had been reviewed as a conflict

**Found by** a model, with random entries in a mock bank.

**Symptom.** The bank paid 1,490.00 for a wage of 1,500.00, and the operator accepted that. The bank then paid the key again, with the right amount. `status` said OK, and the run was fully paid. Only `audit` reported it.

**Cause.** The matching receipt counted as the payout's first, and kept a conflict open only if it had been open.

**Fix.** A paid receipt opens a conflict if another receipt of that payout is neither declined nor reversed.

**Cost.** None.

**Test.** `ReturnTransitionsTest.opensAConflictForASecondPaymentAfterAReviewedOne`.
