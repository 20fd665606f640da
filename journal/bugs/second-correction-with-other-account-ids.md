# Two corrections with different account IDs both pay a stopped wage

**Found by** a model, testing the fix for [two corrections of one run](two-corrections-pay-stopped-wage.md). The bug is older than that fix.

**Symptom.** Two complete files had `--corrects january` and different run IDs. One had `E00417` and the other `E417`, with the same holder, bank numbers and amount. Both paid the worker, with exit code 0. Unrelated IDs do the same. `417` for `00417` is refused.

**Cause.** `CancelledRuns.listTooLateAccounts` indexes only the cancelled runs by spelling and destination. The payouts of an earlier correction are found only under the row's own ID or a common spelling of it.

**Still open.** No fix was tried, for lack of time to test one. The likely fix also indexes the unstopped payouts of the runs from `collectCorrectionIds`, except the file's own run.
It needs tests for wrong refusals: under another ID, a worker's second stopped wage may look like a repetition of the first.

**Test.** `CorrectedFileIT.refusesWageThatAnotherCorrectionHasPaidUnderOtherAccountId` is expected to fail.
