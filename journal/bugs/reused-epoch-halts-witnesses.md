# A forced failover from an abandoned history halts the witnesses

**Found by** a model, testing [the advice for old witness disks](old-witness-disks-wrong-advice.md) on real processes.

**Symptom.** Every process except one stopped node was put back on old disks. The outbox was paused, so no receipt revealed that. The shard took epoch 2 a second time, and acknowledged 20 payouts.
Its primary stopped, and the other node started with the abandoned, longer epoch 2. `status` blamed the witnesses' disks. A forced failover onto their own group took epoch 3, and never completed.
All three witnesses halted with exit code 70 and "The log lacks the end of the stored chunk". They halted again after each restart, also with the primary back.

**Cause.** A rollback that includes the coordinators reuses epoch numbers. `FailureDetector.isAheadOf` assumes that an abandoned history has an earlier epoch, so the diagnosis is wrong.
`WitnessShard.appendChunks` identifies a record by its epoch and position. It takes its own records for the candidate's, skips the chunk, and then misses that chunk's end.

**Not fixed.** An [attempt to end the reuse](reused-epoch-passes-as-current.md) was undone. Starting the stopped primary instead of forcing restored service with all 20 payouts, and the advice now has that step before a forced failover.
A spare group should avoid the halt, but not the loss of those payouts. That was not tried.

**Test.** `ReusedEpochTest.haltsNoWitnessInAForcedFailoverFromTheAbandonedHistory` is expected to fail. Its first version followed the order above, and the simulation's monitor rejected the node's start,
because it forgets a history that was rolled back. The test therefore writes the abandoned history last, and then gives every process except the nodes the disk of the other one.

**Later.** [Epoch IDs](../epoch-ids.md) fixed what this entry leaves open.
