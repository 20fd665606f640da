# The audit asked for a page with both a cursor and a receipt ID

**Found by** a model, testing `audit` against a bank that takes the documented "`cursor` or `after`" literally.

**Symptom.** If the bank answered such a request with 400, a ranged audit exited with 6. If it preferred `after`, the audit read a page twice, and reported double payments.

**Cause.** `ProviderClient.listReceipts` made `after` a part of the listing's target, to which each later page added its cursor. The simulated provider accepts both.

**Fix.** Only the request without a cursor has `after`.

**Cost.** None.

**Test.** `PayoutdbClientTest.sendsReceiptIdOnlyForFirstPageOfProviderLog`.
