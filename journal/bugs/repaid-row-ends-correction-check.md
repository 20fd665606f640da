# One repaid row ended the check of a corrected file

**Found by** a model, testing `pay`.

**Symptom.** After one row was cancelled by its key and repaid, 19 of 19 too-late wages were paid twice.

**Cause.** The sample of stopped accounts included the group `cancelled_earlier`.

**Fix.** It has only payouts whose [`cancellation_group`](write-off-taken-for-stopped.md) is `stopped`.

That first fix checked a run with only such rows for just 5 days, in the short history. A second model then had 19 of 19 paid twice. Those rows now prolong the check while most are unpaid, but never end it.
A third model cancelled the row of a worker who had left, and next month's 40 wages were refused. So they prolong it only for a file that has one of their accounts, in or before the row's batch
(`CancelledRunCheckTest.paysNextPeriodWithoutAccountWhoseRowWasCancelledByKey`).

**Cost.** One more listing for a run that stopped nothing.

**Tests.** `CorrectedFileIT.checkRepaidRowCancelledByKey` and `CancelledRunCheckTest.refusesOldTooLateRowOfRunWhoseRowsWereCancelledByKey`.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
