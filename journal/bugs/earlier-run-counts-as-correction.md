# A run from before the cancellation counted as its correction

**Found by** a model, testing `pay`.

**Symptom.** After an expense run, 23 of 23 too-late wages were paid twice.

**Cause.** Every payout after the stopped one counted as a repayment.

**Fix.** Its commit position must exceed the stopped payout's version.

**Cost.** If the correction precedes the cancellation, as when that is repeated after a restore, the next period's equal wages need `--allow-repeated-wages`.

**Tests.** `CorrectedFileIT.checkExpenseBeforeCancellation`. `refusesTooLateRowAfterExpensesOfStoppedAccounts` is expected to fail.

**What remains.** An expense after the cancellation still counts, because a corrected wage may have any amount.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
