# Expenses counted as a run's correction

**Found by** a model, testing the pay command.

**Symptom.** After a cancellation, most stopped accounts got an expense. The corrected file then paid the too-late rows again. One repaid row did the same if the others had been cancelled by key, and so did a correction that was cancelled in turn.

**Cause.** `pay` guessed from later payouts that the run was corrected.

**Fix.** Only [a recorded closure](../corrected-files.md) ends the check. That page has the rejected options and the cost.

**Tests.** `CorrectedFileIT`, in `checkExpensesOfStoppedAccounts`, `checkRepaidStoppedRowAmongRowsCancelledByKey` and `checkCancelledCorrection`.
