# A rejection after `duplicate` made the first copy's payouts reissuable

**Found by** a model, testing the adapter `nacha`.

**Symptom.** After `accepted`, `duplicate` and `rejected`, the alarm ended, and a reissue paid 5 of 5 wages twice. With the last two swapped, it was a conflict.

**Cause.** Of the earlier reports, an import knew only the rejections.

**Fix.** The log keeps every [statement](../bank-reports.md#statements). An entry that is both a duplicate and rejected is declined with a conflict, in either order, and both receipts are in one segment.

**Cost.** The rejection of one entry of a file that was called a duplicate is now a conflict too.

**Tests.** `AcknowledgementOrderTest.givesTheSameOutcomeInEveryOrderAndAfterRepetitions`, and `ReportUpgradeTest.remembersAnImportedDuplicate`.
