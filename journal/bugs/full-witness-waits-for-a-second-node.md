# A failover with a full witness can wait for a second node (open)

**Found by** a model, testing the trimming during a failover on real processes.

**Symptom.** East was declared lost, and west's replica was down. The shard stayed unavailable if the west witness had restarted after its seal, or if the full witness had been paused while the others trimmed. Starting the replica ended that in 3 to 17 s.

**Cause.** By reading: `RecoveryTrimmer` accepts a witness as the second copy only with the incarnation and the log range that it had at the seal.

**Fix.** Not attempted, because both checks guard that copy: a restarted witness may have an old disk, and one that has trimmed lacks the start of the range. The remedy of `witness_disks_full` now says to start the stopped nodes.

**Cost.** None.

**Test.** In `LaggingFullWitnessTest`, `failsOverWithoutAFollowerAfterTheOtherWitnessHasRestarted` and `failsOverWithoutAFollowerAfterTheFullWitnessWasPausedDuringATrim` are expected to fail. Both check that starting the replica ends the stall.
