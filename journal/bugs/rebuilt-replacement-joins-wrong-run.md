# A rerun moved a rebuilt replacement into a run that it had never joined

**Found by** a model, reading the restore's procedure. Another reproduced it on a local cluster.

**Symptom.** A declined row of run A was replaced in run B. After a restore, the rerun of A's file put the replacement into A. The rerun of B's file changed nothing, so B was never fully paid, and A's totals were too high.

**Cause.** A replay gave its run to every rebuilt replacement of its chain, as if none had named a run. A payout joins a run only once.

**Fix.** That is now done only for a reissue, which names no run, and for a replacement that was already replayed without one. Any other joins at its own replay.

**Cost.** The original's run is not fully paid until the file with `replaces` is paid again, as the procedure asks.

**Test.** `LostOrdersTest.returnsARebuiltReplacementToItsOwnPayRun`.
