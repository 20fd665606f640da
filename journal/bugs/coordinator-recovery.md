# Two ways to lose the coordinators by following the manual

**Found by** a model, testing storage and replacements on separate processes.

## A restarted survivor never joined

Two coordinators lost their disks, and the third restarted. The runbook's recovery then hung, and only formatting all three ended it.

**Cause.** `EnsembleAdmission` lets a member with an ensemble ID start only beside a peer with that ID. The formatted replacement
could get the ID only from a quorum with the survivor.

**Fix.** A member also starts if one peer is formatted and the other is empty. The runbook now starts both replacements together.

My first plan admitted it beside any formatted peer. [history-ids.md](../history-ids.md) has why that is wrong: a new cluster whose
members start one by one would adopt a rehearsal's leftover disk. A new cluster has no empty member, so that tells the two apart.

**Cost.** A restarted survivor needs both replacements running. `EnsembleIdentity` has a new field.

**Tests.** `EnsembleAdmissionTest`, and `EnsembleFilesTest.distinguishesFormattedMemberFromEmptyOneAlsoAfterRestart`.

## A new `zookeeper.id` discarded intact data

A replacement got the ID 4 instead of 1. `status` asked for restarts, and both survivors then moved their data aside.

**Cause.** A member's server ID is the rank of its `zookeeper.id`, so the change renumbered the survivors. `EnsembleMember` took
another number in `myid` for damage.

**Fix.** A change of a coordinator's rank is refused in three places: by `init`, which records the order; by a running process, which keeps
its topology; and by a starting coordinator, which keeps its data. Rewriting `myid` was rejected, because during the restarts two members would
have one server ID.

My first version refused every other valid number in `myid`. `StoreFaultIT` then flipped a 3 into a 2, and the coordinator did not start. The file
`myid-copy` now tells the two apart.

**Cost.** The coordinators' order can never change.

**Tests.** `DeploymentCommandsTest.refusesZooKeeperIdThatReordersCoordinators`, and `EnsembleFilesTest.doesNotTakeAnotherMemberIndexForDamage`.
