# Next month's payroll was told to remove due wages

**Found by** a model, testing the pay command.

**Symptom.** `pay` refused next month's equal wages with "Remove the row", if the cancelled run was never corrected, was corrected before its cancellation or in part with `replaces`, or if a shard was down.

**Cause.** `pay` guessed that the run was uncorrected, and took any file for its correction.

**Fix.** It [asks once, and records the answer](../corrected-files.md) on every shard. After `--corrects` it does not ask. It advises removal only for a file that corrects the run, and not for a wage that is still undecided.

**Tests.** `CorrectedFileIT`, in `checkNextPeriodAfterUncorrectedRun`, `checkCorrectionBeforeCancellation` and `checkNextPeriodAfterLinkedCorrection`, and `CancelledRunCheckTest` for the unavailable shard.
The three earlier tests expected payment without any statement. Their histories equal those of corrected files that must be refused, so they now expect the question, or state the answer.
