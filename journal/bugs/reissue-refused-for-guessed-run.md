# A reissue was refused for a run that its payout was never in

**Found by** a model, testing the restore on a local cluster.

**Symptom.** A run was cancelled before the backup. Its declined row was later replaced without a run. After a restore and a return, `reissue` said that the run was cancelled.

**Cause.** `ReplacementRules.getPossiblePayRunId` guessed the original's run, also after the replay.

**Fix.** A run stores its `cancellation_position`. A rebuilt payout cannot have joined a run that was cancelled before the lost records, so that run is not guessed.
The comparison uses the ledger that rebuilt the payout, so a cancellation that was repeated before a second restore still counts. The upgrade derives the position from the action log.

**Rejected by reasoning, not built.** Ending the guess at the replay can pay twice. A replacement that had inherited the run also gets none if its replay follows the repeated cancellation. Its stopped reissue, which a corrected file has paid, would then be accepted and sent.

**Cost.** One optional field, and one scan of the action log at the upgrade.

**Tests.** `LostActionsTest.reissuesARebuiltReplacementThatFollowedThePayRunsCancellation`. `WagePropertyTest` now also has replacements without a run.
