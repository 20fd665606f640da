# A follower exited when the log reached a damaged block before the verifier did

**Found by** `StoreFaultIT.reportsAFlippedBitInEachStoreAndRepairsThoseThatHaveACopy`, in one run on a busy machine.

**Symptom.** The node exited with code 70, and so never reported a repair.

**Cause.** Applying a record read the damaged block. Only a repair that had already begun could abandon the half-applied rows, so the node needed a restart to begin one.

**Fix.** A follower begins the repair at that moment, which is the state that it would have reached after the restart. A primary still exits, because its requests depend on those rows.

**Cost.** None.

**Test.** `StateRepairTest.repairsWithoutExitingWhenAFollowerAppliesARecordToADamagedRow`.
