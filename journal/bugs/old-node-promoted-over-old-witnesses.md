# An old node was promoted over old witness disks, beside current nodes

**Found by** a model, testing [the advice for old witness disks](old-witness-disks-wrong-advice.md) on real processes.

**Symptom.** A replica was stopped, and the witnesses' disks were copied. After 20 more payouts and a power cut, the witnesses started from the copies, and the four current nodes refused to stand.
The advice was to start every node. The old replica became the primary within 3 s, the four others archived their data, and all 20 payouts were `not_found`.

**Cause.** A candidate compared only its own committed point with the witnesses' logs. The other nodes' points were used after the promotion, to detect a restore.

**Wrong guess.** The advice assumed that a stopped node is ahead. It is more often behind, and the same loss needs no advice: the node only has to start with the others.

**Fix.** Followers already report to all nodes while they suspect the primary. `CommittedPoints` keeps those reports. If a seal would only assume that the witnesses are current,
a report beyond their logs blocks every unforced candidacy. A report does not expire, because its node may only be paused. A candidate waits up to 3 s for the nodes that have not reported.

Blocking only for an epoch that the coordinators know was considered, and would have left `RestoreTest` unchanged. It was rejected, because coordinators and witnesses can share machines and snapshots.
On real processes, the current disks kept all 20 payouts. So did a forced failover, with the coordinators on old disks too.

**Cost.** After a full stop with a node missing, a promotion can take 3 s longer. A rollback that spares one running node now needs a forced failover, which keeps that node's payouts.
It used to start a restore by itself, which dropped them. So `RestoreTest.detectsOldDisksByAFollowerThatKeptItsOwn` now holds back the follower's reports until the promotion.

**Limit.** If every current node is stopped or cut off for those 3 s, an old node is promoted, as in any [undeclared restore](../restores.md).

**Tests.** In `OldWitnessDisksTest`: `promotesNoOldNodeThatStartsWithTheOthers` and `promotesNoOldNodeThatStartsLater`.
