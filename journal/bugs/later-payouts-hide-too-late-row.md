# Six later payouts hid a too-late row

**Found by** a model, testing the pay command.

**Symptom.** A worker for whom a cancellation was too late then got six expenses. The corrected file paid the wage again.

**Cause.** The check read only an account's newest 4 payouts, and 2 more for each of its rows.

**Fix.** Once an account of the file shows a cancelled payout of an uncorrected run, the check reads 100 instead of 4 for each account.
The first version skipped an account whose short history already had a payout of that run. A second model paid twice with that, because a run's payouts need not be adjacent.

**Rejected.** Reading on until an equal wage ends the search. Every payroll of varying wages would read whole histories, and be compared with runs of years ago.

**Cost.** Those lookups, in such a file only, and one summary for each run that has a cancelled payout in a history. They were not measured.

**What remains.** The short history still applies to the batches that are checked before any stopped account, and so to a file without one. More than 100 later payouts also hide the wage.
And a run that is never corrected now refuses equal rows for longer. Such a file equals the corrected one, so `paysEqualRowsLongAfterUncorrectedRun` is expected to fail.

**Tests.** `CorrectedFileIT`, in `checkTooLateRowWithLaterPayouts` and `checkTooLateRowBeforeLaterPayoutOfItsRun`. `refusesTooLateRowWithLaterPayoutsInFileWithoutStoppedAccount` is expected to fail.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
