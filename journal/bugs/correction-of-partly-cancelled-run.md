# A correction closed a run whose cancellation had missed a shard

**Found by** a model, testing pay runs with one of two shards down.

**Symptom.** `pay` and then `pay-run cancel` exited with 6. When the shard was back, `pay --corrects` paid every row and closed the run.
A rerun of the first command, as a scheduler makes after exit code 6, paid that shard's workers again.

**Cause.** `CancelledRuns.verifyNamedRuns` asked whether any shard has the cancellation, and not whether every shard has it.

**Fix.** `--corrects` and `--close-run` refuse a run that a summary of all shards does not show as cancelled, and name the command to repeat.

**Limit.** A file without either option is not refused for this reason, so the rerun can still pay twice. A fix was not attempted.

**Cost.** None.

**Test.** `CancelledRunCheckTest.refusesNamedRunWhoseCancellationMissedShard`. `refusesUndeclaredCorrectionOfRunWhoseCancellationMissedShard` is expected to fail.
