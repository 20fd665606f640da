# A witness acknowledged into a deleted journal file

**Found by** a model, testing storage on real processes.

**Symptom.** After `journal-*.log` was deleted at two running witnesses, verification passed and `status --strict` succeeded. At the next restart both were empty, and the shard had no primary.

**Cause.** Writes and verification used the open descriptor, which outlives the file's name. Only the directory's lock files were watched.

**Fix.** Each fsync of a journal, at a witness or a node, checks that the path still leads to the open file, so nothing is acknowledged into a deleted one. All open segments are checked twice a second.
The process stops, and its next start finds the loss and repairs it from its peers.

A coordinator had the same fault. The first fix reported its deleted transaction log only in the daily verification. It now checks the open log four times a second, and stops too.

**Cost.** One `stat` for each fsync, and two a second for each segment.

**Test.** `FileDiskTest.failsOnceAnOpenFileIsDeletedOrReplaced`, `OpenLogTest` and `CoordinatorFaultIT.stopsAndCatchesUpAfterItsTransactionLogIsDeleted`.
