# After a restore, a paid replacement could not be repeated

**Found by** a model, testing the operator's tools.

**Symptom.** Its file was refused for an employer with a threshold, so the rebuilt payout never joined its run.

**Cause.** The seal saw that the original has a replacement, and ignored that it was this very row.

**Fix.** A row whose key has a payout with the same `replaces` is a replay.

**Rejected.** Nothing.

**Cost.** None.

**Tests.** `LostThresholdTest.repeatsAPaidReplacementAfterARestore`.
