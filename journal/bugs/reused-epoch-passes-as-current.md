# A log point of a reused epoch passes as current

**Found by** a model, testing undeclared rollbacks on real processes.

**Symptom.** Every disk was put back while the outbox was paused, so no receipt revealed it, and the shard took epoch 2 a second time.
A token of the abandoned epoch 2 was accepted once the new log had passed its position: 40 of 40 reads of the session's own writes got 404.
A node that had kept the abandoned epoch 2 was promoted, and 38 of 50 payouts that were acknowledged after the rollback were in neither the state nor the ledger.

**Cause.** Tokens and seals identify a record by its epoch and position. An epoch [jumps only after a restore is detected](../restores.md#detection).

**Attempt.** Every seal that assumes current witnesses took the Unix time as its epoch, so that no number is used twice. Of 1,980 scenario cases, 13 then failed, in five tests.
Four of those tests need a reused or a literal epoch number. The fifth shows a real loss: a gateway that remembers a later epoch no longer reveals a rollback, because the new epoch is always higher.
The abandoned node was no longer promoted. The token's read still ended as `not_found`, which was not diagnosed.

**Not fixed.** The attempt was undone, because it makes a detected rollback a silent one. To keep both, a gateway would report its previous epoch, and an epoch start would store the highest epoch
before its jump, since a fenced epoch may never have committed. That changes a message and a stored format, and was not attempted.
A node that meets the primary first [now reloads](abandoned-history-never-reloads.md). The [halt of the witnesses](reused-epoch-halts-witnesses.md) has the same cause.

**Tests.** The tests of `ReusedEpochLimitsTest` are expected to fail.

**Later.** [Epoch IDs](../epoch-ids.md) fixed what this entry leaves open.
