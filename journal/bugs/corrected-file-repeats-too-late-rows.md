# A corrected file paid the rows that a cancellation had not stopped

**Found by** a model, reading the manual for documented limits.

**Symptom.** A run was cancelled after some rows were paid. The same file under a new run ID paid those rows again, with exit code 0.

**Cause.** A new run ID derives new keys. Only the manual said to leave those rows out.

**Fix.** `CancelledRuns` refuses a new row if its account's latest payout of that amount is in a cancelled run, and was not stopped. Next month's file has such rows too, so the check
applies only while the run awaits its correction. That ends when most of its stopped accounts have a later payout. If nothing was stopped, there is no such evidence, and it ends after 5 days.
`--allow-repeated-wages` pays the rows. The first 1,000 rows find the run, and then every row is checked.

**Rejected.** A time limit alone, because a run that was sent a month early is corrected a month later. And refusing any amount, because the salary that follows a cancelled bonus run is a clean file.

**Corrections.** A second model broke this twice. With one shard down, 11 of 60 workers were paid again: a bulk lookup needs each earlier key's claim shard, and a failed one was left out. Such a
payout is now read through its account, or the row waits. And next month's rerun was refused, because its own payouts hid the correction, so the check now looks past them.
Later, [a rerun without a run ID](corrected-rerun-counts-as-correction.md) and [the sample of 1,000 rows](cancelled-run-missed-by-the-sample.md) each paid twice.

**Cost.** Up to 6 lookups for each of the first 1,000 rows, and one sum of each earlier run that has an equal wage.

**Tests.** `InputRulesIT.refusesRepeatedWagesAnywhereInALongFile` and `PayRunOutcomeIT.refusesATooLateRowWhileTheShardOfItsEarlierKeyIsDown`.

## Open: the same file under another ID, without a cancellation

No check can refuse it and still pay equal wages without an option. Take a file that was paid as `january`, and is sent again as `X`. Whether `X` is a mistake or the next period is
not in the file, the database or the ID, and the two need opposite answers. The same holds for a file whose own keys were all replaced by unrelated ones, if its run has no manifest.
Keys that are only spelled differently are [compared](rewritten-key-pays-again.md), with or without a manifest.

| Signal considered | Why it fails |
|---|---|
| The time since the earlier run | Daily wages and a bonus follow within hours. The walk-through in `docs/pay-runs.md` pays one file under three IDs within a minute. |
| An equal `reference`, such as "January salary" | That walk-through has it too, and many files have a constant one. |
| An equal digest of the file | A file without keys or dates is the same every month. |

`InputRulesIT.refusesPaidFileUnderAnotherRunId` is expected to fail.
