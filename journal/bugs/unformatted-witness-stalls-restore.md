# A witness that kept its disk stalled a restore without a cause

**Found by** a scripted test, written for a model's lead about disks from before a restore.

**How it showed.** One witness was left out of `payoutdb restore`. The shard never started, and no node reported a condition.

**Cause.** A restore waits for three empty witnesses. A foreign one is reported only by a node whose own history is confirmed, which a restored node's is not yet.

**Fix.** After 5 s, `candidacy_blocked` names the witnesses and the remedy. The wait itself stays, because it keeps a node that was restored into a running cluster from starting a history.

**Test.** `RestoreTest.reportsThatAWitnessThatKeptItsDiskBlocksTheRestore`.
