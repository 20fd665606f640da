# A renamed witness was never used, and `status` said OK

**Found by** a model, testing storage and deployment on real processes.

**Symptom.** A dead witness was replaced under a new name. `status --strict` succeeded while the shard had two witnesses, and the loss of east then caused no failover.

**Cause.** A primary fixed its witnesses' names for its epoch, and nothing asked for the switchover that the manual mentioned. The health rules judged only the primary's links, and skipped a name that the topology no longer had.

**Fix.** The primary moves the link to the new name within its epoch, which the [membership](../witness-membership.md) makes safe. The new witness is then refilled, and reported until it is readmitted, like any empty one.
An automatic switchover was rejected, because it fails without a current follower.

**Cost.** None.

**Test.** `WitnessReplacementTest.usesARenamedWitnessWithoutASwitchover`.
