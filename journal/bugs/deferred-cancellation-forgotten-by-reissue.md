# A reissue paid a payout whose cancellation was recorded

**Found by** a model, reading the [deferral of cancellations](cancellation-confirmed-before-first-read.md) and then testing it.

**Symptom.** A payout was cancelled by its key during the first read, and the reply said that it would not be sent. The read found an earlier system's receipt, which was a decline or was returned.
The payout was owed, and `reissue --all --include-declined` sent the cancelled request.

**Cause.** Only a batch or a repeated cancellation read `deferred_cancellation`, and neither applies to a declined payout.

**Fix.** The primary refuses the reissue of an owed payout with that field, and names the cancellation. As with a too-late row of a cancelled run, an operator writes it off, or pays it under a new key with `replaces`.

**Wrong guess.** The lead also said that the payout itself could be sent. A row with a receipt or a conflict never enters a batch.

**Rejected by reasoning, not built.** Closing the payout would need a new `rules_version`. It would also drop a wage whose cancellation was too late, and was never confirmed.

**Cost.** Such a payout stays owed until an operator decides.

**Still open.** `reissue --dry-run` counts it, because the API does not show that field. Adding it was not attempted.

**Tests.** `FirstReadTest.reissuesNoCancelledPayoutWhosePaymentByAnEarlierSystemWasReturned`, and the test after it. `PayDuringFirstReadIT.omitsADeclinedPayoutWithADeferredCancellationFromADryRun` is expected to fail.
