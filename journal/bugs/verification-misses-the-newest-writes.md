# A verification pass missed the newest writes

**Found by** the simulation, with seed 9016682 of release 0.4.0, in which a shard refused writes for good.

**Symptom.** Two witnesses counted as empty, so there was rightly no seal quorum. The simulation lets only one lose data at a time.

**Cause.** The first was damaged in a segment that the writer had just created, and that was not yet known to be durable. The pass that began afterwards ended at the previous segment, and reported an intact
journal. The simulation then let a second witness lose its disk, and the first found its damage at its next start.

**Fix.** A pass begins with a sync, so it covers everything that was written before it. The shard's wait was correct, and is unchanged.

**Cost.** None worth measuring.

**Test.** `JournalDamageTest.passCoversASegmentThatIsWrittenAndNotYetKnownToBeDurable`.
