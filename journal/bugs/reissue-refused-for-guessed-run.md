# A reissue is refused for a run that its payout was never in (open)

**Found by** a model, testing the restore on a local cluster.

**Symptom.** A run was cancelled before the backup. Its declined row was later replaced without a run. After a restore and a return, `reissue` says that the run is cancelled. The wage stays owed, and a new key with `replaces` pays it.

**Cause.** `ReplacementRules.getPossiblePayRunId` guesses the original's run, also after the replay.

**Rejected by reasoning, not built.** Ending the guess at the replay can pay twice. A replacement that had inherited the run also gets none if its replay follows the repeated cancellation. Its stopped reissue, which a corrected file has paid, would then be accepted and sent.

**Left to try.** Record the cancellation's position in `StoredPayRun`, and guess no run that was cancelled before the loss. That must exclude a cancellation that was repeated during an interrupted restore.

**Test.** `LostOrdersTest.reissuesARebuiltReplacementThatFollowedThePayRunsCancellation`, expected to fail.
