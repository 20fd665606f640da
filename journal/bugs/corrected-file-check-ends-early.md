# The check of a corrected file ended when 7% of the stopped accounts were repaid

**Found by** a model, testing the pay command.

**Symptom.** A cancellation stopped 900 rows, and was too late for 50. The first 60 stopped workers got an urgent run. The corrected file then paid all 50 again, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) ends once most stopped accounts have a later payout, and judged that by the first 100 of the list.

**Fix.** The sample is the 1,000 stopped accounts with the lowest hashes. That is exact for a smaller run. For a larger one its standard error is at most 1.6 percentage points.

**Rejected.** A random sample, because a rerun could then get another answer.

**Cost.** A `pay` that meets a cancelled run lists all its cancelled payouts once, and reads up to 8,000 payouts instead of 800.

**What remains.** A run that repays most stopped accounts still ends the check, as documented, because the next file may be the next period's.

**Test.** `CorrectedFileIT`, in `checkPartlyCorrectedRun`.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
