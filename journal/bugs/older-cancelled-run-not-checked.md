# Of two cancelled runs, only the newer was checked

**Found by** a model, reading the pay command while it tested it.

**Symptom.** A wage was sent under two run IDs, and both runs were cancelled. It was paid in the first and stopped in the second. The corrected file paid it again, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) returned the answer of the first cancelled run in the account's history.

**Fix.** It goes on through every run that awaits its correction, and past any wage that was cancelled on request.

That alone would refuse a stopped wage of February for a too-late one of January, because a run counted as corrected only by its accounts' newest payouts, and February's were stopped. Any later payout that may pay now counts.

**What remains.** If the second run paid most of the accounts that the first has stopped, the first counts as corrected, and is not checked. That history equals a correction that was itself cancelled.

**Test.** `CorrectedFileIT`, in `checkTwoCancelledRuns`. `checkCancellationsInTwoPeriods` guards the case of February.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
