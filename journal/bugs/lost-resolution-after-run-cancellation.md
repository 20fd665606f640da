# A lost resolution could not be repeated after its run's cancellation

**Found by** a model, testing the restore on a local cluster.

**Symptom.** A run with two uncertain rows was cancelled, and they were resolved as paid and declined. After a restore, the repeated cancellation reported both as `stopped`, and the resolutions were refused. A corrected file paid one worker twice, and the other was no longer owed.

**Cause.** The restore lost the batch, so both looked unsent. Only a pending payout could take a lost resolution.

**Fix.** Until the resume, so can one that its run has stopped, if its version is from after the loss. The resolution clears `cancelled_by`, so a declined wage is owed.

**Rejected.** Telling the operator to repeat resolutions first would leave the original order unsafe.

**Cost.** Until the resume, `stopped` is not final, and a dry run does not check a stopped payout.

**Test.** `LostActionsTest.resolvesAStoppedPayoutOnlyIfItWasStoppedAfterTheLoss`.
