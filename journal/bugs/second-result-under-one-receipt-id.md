# A second result under the payment's receipt ID was dropped

**Found by** a model, testing payroll files against a mock bank.

**How it showed.** The bank logged `returned`, `reversed` or `failed` under the payment's own `receipt_id`. The payouts stayed `paid`, and `status` said OK.

**Cause.** `ReceiptVerifier` took every invalid entry with the payout's receipt ID for a damaged copy of that receipt. It also compared only the
IDs of two entries on one page, so `declined` after `paid` was dropped there. The findings of a key without a payout were also told apart only by ID.

**Fix.** An invalid entry has `may_be_return` unless the built-in adapter has read its result as `paid` or `declined`, and such an entry is always a conflict. Entries with one ID
are equal only if their results are.

**First attempt.** A payout's conflicts were still told apart only by ID. A model's review paid a worker twice with `paid` after a reviewed `declined`. A conflict is now identified by
its ID, result and amount (`ReturnTransitionsTest.opensAConflictOnceForEachResultUnderAReviewedReceiptId`). An entry that repeats all three cannot be told from a second reading.

**Not built.** Taking such an entry for a whole return. A status such as `reversed` has no defined amount, and a wrong guess permits a second payment.

**Cost.** A bank that logs harmless status events opens a conflict for each payout. To find the entries that 0.4.0 has dropped, the first epoch after the upgrade reads the whole log in the background.

**Test.** `BankEchoTest.opensAConflictForAnUnreadableResultUnderThePaymentsReceiptId` and `opensAConflictForASecondResultOnThePageOfTheReceipt`.
