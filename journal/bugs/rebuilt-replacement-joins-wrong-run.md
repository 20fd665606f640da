# A restore moved a rebuilt replacement into a run that it had never joined

**Found by** a model, reading the restore's procedure. Another reproduced it on a local cluster.

**Symptom.** A declined row of run A was replaced in run B. After a restore and the rerun of both files, the replacement was in A. So B was never fully paid, and A's totals were too high.

**Cause.** A receipt names no run, so a rebuilt replacement joined its original's, as if it had named none. A replay of the original did the same. A payout joins a run only once.

**Fix.** That is now done only for a reissue, which names no run, and for a replacement that was already replayed without one. Any other joins at its own replay.

**Failed attempts.** The first changed only the replay, which the finder had suspected, and the test still failed. Leaving the run empty was not enough either: a repeated reissue of that replacement
would escape the repeated cancellation of its run. So its successors still take the original's run for its own, unless a replay has named another.

**Cost.** The original's run is not fully paid until the file with `replaces` is paid again, as the procedure asks. If that run is cancelled, a failed rebuilt replacement without a run is not reissued, and needs a new key with `replaces`.

**Tests.** `LostActionsTest.returnsARebuiltReplacementToItsOwnPayRun` and `stopsTheReissueOfARebuiltReplacementWithItsOriginalsPayRun`.
