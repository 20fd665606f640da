# The rerun of a corrected file paid the too-late rows again

**Found by** a model, testing the pay command.

**Symptom.** A corrected file had its own keys and no `--pay-run`. With a shard down, `pay` submitted five stopped rows and exited with 6. The rerun paid the too-late row a second time, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) ends once most stopped accounts have a later payout. It recognized the file's own payouts only by their run, so the first attempt counted as the correction.

**Fix.** A payout is also the file's own if the file has its key. That excludes the cancelled run's payouts, because last month's wage behind one would otherwise count as its correction.

**The same mistake elsewhere.** An account can have two equal wages, of which one was stopped. The file's rows were counted only within one batch and one attempt, so both passed. They are now counted across the file.

**Rejected.** Submitting nothing while a row is unchecked. One shard would then stop the whole file.

**Cost.** 8 bytes of heap for each row. A cumulative file that lists both the correction and the next period needs `--allow-repeated-wages`, because it equals this rerun.

**Test.** `CorrectedFileIT`, in `checkRerunWithoutPayRun`, `checkEqualWagesInTwoBatches` and `checkEqualWagesInTwoAttempts`.
