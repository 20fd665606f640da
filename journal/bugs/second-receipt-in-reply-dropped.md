# A second receipt in a submission's reply was dropped

**Found by** a model, testing the clients' view of wages.

**Symptom.** The bank's reply had two receipts for one key, `declined` and then `paid`. Until its log showed them, the payout had no conflict. `reissue` succeeded, and the worker got 20.00 for 10.00.

**Cause.** `BatchMonitor` kept only a key's first receipt. `ResultTransitions.applyReceipt` also ignored any receipt of a payout that had one, as when the log's entry overtook the reply.

**Fix.** The outcome has every receipt, and applying it makes a different second one a conflict. The log's reader shares that comparison, `ReceiptConflicts.explainSecondReceipt`.

**Cost.** None for a reply with one receipt for each key.

**Test.** `WagePropertyTest.paysEachWageOnceOrReportsItAsOwed`, with the bank's result `PAID_AFTER_DECLINE`.
