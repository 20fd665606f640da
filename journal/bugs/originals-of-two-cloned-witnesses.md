# The originals of two cloned witnesses formed a seal quorum

**Found by** a model, reviewing the [witness membership](../witness-membership.md).

**Symptom.** Two witnesses were cloned with their disks, host names and addresses. The originals were started again, and a node's DNS still led to them. That node took an epoch on them and the third witness,
which can miss what the clones have acknowledged.

**Cause.** A clone has its original's store ID, so a restarted original passed as the member after a restart.

**Fix.** A store lists the incarnations that have answered a primary on it, from the last registered one. The clone's incarnation is registered, and the original lacks it. If exactly two stores lack their member's incarnation, both count as empty.

Counting every such store as empty had been rejected, because an undeclared restore would then need a forced failover. The count avoids that. One such store is tolerated by the seal of all three.
Three are the old disks of a whole group, which the bank's log reveals as before.

Comparing the store's copy of the membership would need no list. But a witness counts in a commit as soon as the coordinators have stored its entry, and may lose power before it has its copy.

**Cost.** One more metadata write for each shard after a witness's start. If two witnesses get disks from before their last start while the third keeps its own, the shard needs a forced failover. Before, it lost commits without saying so.

**Test.** `WitnessReplacementTest.takesNoEpochOnTheRestartedOriginalsOfTwoClonedMachines`, which was expected to fail.
