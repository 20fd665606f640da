# An old node was promoted over old witness disks, beside current nodes

**Found by** a model, testing [the advice for old witness disks](old-witness-disks-wrong-advice.md) on real processes.

**Symptom.** A replica was stopped, and the witnesses' disks were copied. After 20 more payouts and a power cut, the witnesses started from the copies, and the four current nodes refused to stand.
The advice was to start every node. The old replica became the primary within 3 s, the four others archived their data, and all 20 payouts were `not_found`.

**Cause.** A candidate compared only its own committed point with the witnesses' logs. The other nodes' points were used after the promotion, to detect a restore.

**Wrong guess.** The advice assumed that a stopped node is ahead. It is more often behind, and the same loss needs no advice: the node only has to start with the others.

**Fix.** Followers already report to all nodes while they suspect the primary. `CommittedPoints` keeps those reports. If a seal would only assume that the witnesses are current,
a report beyond their logs blocks every unforced candidacy. A report does not expire, because its node may only be paused. A candidate waits up to 3 s for the nodes that have not reported.

On real processes, the witnesses' current disks then kept all 20 payouts.

**Two regressions of the first version.** It blocked for any such report, so that old coordinators would be covered too. A model that tested it found both on real processes:

- A replica with the longer, abandoned history of a [reused epoch](reused-epoch-passes-as-current.md) blocked four current nodes after a power cut. The advised forced failover chose that replica, and lost 20 of 20 payouts.
- With old coordinators, the advised forced failover took an epoch number of the lost history, and a lost session got 404 instead of `token_lost`. The restore that used to start jumps the epoch.

`RestoreTest.detectsRolledBackDisksByAFollowerThatKeptItsOwn` had failed under that version, and was wrongly adapted to it. It is unchanged again.
A report now counts only if its history does not conflict with the candidate's, and its epoch is one that the coordinators, the witnesses or the candidate know.

**A regression that remains.** The next tester interrupted a candidacy with a second power cut, so that the coordinators knew the abandoned history's epoch number. The shard was blocked again,
and the advised forced failover lost 20 of 20 payouts, which were kept before this fix. A report has only the hash of its last epoch, so a fix needs another message field, and was not attempted.
The fix stays, because the old bug needs only old witness disks and one stale node. `ReusedEpochLimitsTest.promotesACurrentNodeAfterAnInterruptedCandidacy` is expected to fail.

**Cost.** After a full stop with a node missing, a promotion can take 3 s longer.

**Not fixed.** An old node is still promoted if the coordinators lack the current nodes' epoch too, or if every current node is stopped or cut off for those 3 s.
That is an [undeclared restore](../restores.md), which those nodes' reports then reveal.

**Tests.** In `OldWitnessDisksTest`: `promotesNoOldNodeThatStartsWithTheOthers` and `promotesNoOldNodeThatStartsLater`. `promotesNoOldNodeOverOldWitnessesAndCoordinators` is expected to fail.
`AbandonedHistoryTest.promotesACurrentNodeIfTheReplicaReturnsWithAPowerCut` shows the first regression.

**Later.** [Epoch IDs](../epoch-ids.md) fixed what this entry leaves open.
