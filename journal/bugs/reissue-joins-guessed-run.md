# The reissue of a rebuilt replacement joined a guessed pay run

**Found by** a model, testing the restore on a local cluster.

**Symptom.** A declined row of run A was replaced in run B, declined again, and reissued. After a restore, the reissue was repeated before B's file. It joined A, whose repeated cancellation ended the wage.

**Cause.** A receipt names no run, so the reissue took that of the first original. A payout joins a run only once.

**Fix.** A replacement that would join a guessed run is refused. It succeeds after the replay of its original.

The first fix refused it only until the resume, so the run was still guessed if the operator had omitted that replay.

**Cost.** One more round of repetitions. Without the lost request, the wage needs a new key with `replaces` and a `pay_run_id`.

**Tests.** `LostActionsTest.reissuesARebuiltReplacementOnlyInItsOwnPayRun` and `guessesNoPayRunForAReissueAfterTheResume`. `stopsTheReissueOfARebuiltReplacementWithItsOriginalsPayRun` now expects the refusal first, and then the same result as before.
