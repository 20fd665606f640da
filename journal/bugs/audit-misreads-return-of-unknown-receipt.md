# `audit` took the return of an unknown receipt for the payout's own

**Found by** a model, reviewing the [fix for partial returns](audit-takes-any-return-for-whole.md).

**Symptom.** A return had the key of a paid payout, but named a receipt that the log lacks. The database keeps such a payout paid, with a conflict. `audit` reported `unrecorded_receipt`, as if the wage had come back.

**Cause.** A return that named none of its key's receipts was assigned to the payout's own.

**Fix.** It undoes no receipt, and is a `differing_record` that names both IDs. As in the database, a return in one bank's log can still name a receipt in another's.

**Cost.** Such a return adds nothing to the sums if it states no amount.

**Tests.** `InvalidReceiptTest.keepsPayoutPaidAfterReturnOfAnUnknownReceipt`. `acceptsReturnInTheLogOfAnotherProvider` checks the behaviour that stays.
