# Two corrections with different account IDs both pay a stopped wage

**Found by** a model, testing the fix for [two corrections of one run](two-corrections-pay-stopped-wage.md). The bug is older than that fix.

**Symptom.** Two complete files had `--corrects january` and different run IDs. One had `E00417` and the other `E417`, with the same holder, bank numbers and amount. Both paid the worker, with exit code 0. Unrelated IDs do the same. `417` for `00417` is refused.

**Cause.** `CancelledRuns.listTooLateAccounts` indexed only the cancelled runs by spelling and destination. The payouts of an earlier correction were found only under the row's own ID or a common spelling of it.

**Fix.** With `--corrects`, the paid accounts of each earlier correction are indexed by the spellings of their IDs too.

**Still open.** Unrelated IDs are paid twice. An index by destination was rejected without a trial: a correction in several parts lacks the other parts' workers,
so a colleague with the same bank, amount and surname would look unique, and be refused.

**Cost.** `pay --corrects` lists each earlier correction once. A model that tested the fix found a wrong refusal: a new worker whose ID of 16 or more digits rounds to a paid one.
No fix was attempted for that, and `paysNewWorkerWithLongIdInSecondCorrection` is expected to fail.

**Tests.** `CorrectedFileIT.refusesWageThatAnotherCorrectionHasPaidUnderOtherSpelling`, whose refusal was an expected failure before the fix. `refusesWageThatAnotherCorrectionHasPaidUnderOtherAccountId` is expected to fail.
