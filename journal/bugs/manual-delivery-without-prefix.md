# A manual delivery from an employer's export was paid again

**Found by** a model, following the runbook.

**Symptom.** The operator delivered the rows of `pay-run export --employer` under their `idempotency_key` and `account_id`. All ten workers were paid twice. After `receipts accept`, `audit` printed "Balanced: 10 payouts, 10 receipts", and the bank had 20.

**Cause.** The export had no stored IDs, a receipt without the prefix matched no payout, and `audit` left accepted receipts out without a word.

**Fix.** Exports have `stored_idempotency_key`, `stored_account_id` and `stored_replaces`, which the runbook names. A delivery under the other IDs [is matched too](../unprefixed-receipts.md).
`audit` finds such a payout's receipt, and prints the count and the sum of the accepted payments that it does not compare.

**Rejected.** Putting the stored IDs into the existing columns. Commands for one employer refuse stored IDs, so they could no longer read its export.

**Cost.** Three more columns. `EmployerIT.paysAFileOnlyUnderOneEmployer` demanded that an employer's export has no prefix anywhere, and now demands that of all other columns.

**Tests.** `UnprefixedReceiptTest`, with the order `PAYOUT_FIRST`. `EmployerIT.exportsTheStoredIdsAndMarksHeldPayouts` and `balancesAManualDeliveryWithoutThePrefixAndShowsOtherAcceptedPayments`.
