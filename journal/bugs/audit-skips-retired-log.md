# `audit` did not read a retired bank's log

**Found by** a model, testing `audit` after a change of banks.

**Symptom.** With `--retired-provider`, it said "Balanced" beside a payment of 99,000.00 without a payout, and a ranged audit missed a return in its range.

**Cause.** Only the current bank's log was scanned. A retired bank got lookups of the keys that the audit already had.

**Fix.** The audit has a list of providers, and treats them all alike, each with its own cursor.

**Cost.** Each retired log is read whole. A full audit no longer looks up every key.

**Test.** `InvalidReceiptTest.findsAPaymentWithoutAPayoutInTheLogOfARetiredProvider`.
