# A restore whose first primary died early never got another

**Found by** a model, testing restores, once on real processes. The simulation then reproduced it.

**How it showed.** A restored shard's first primary was killed 0.2 s after `Starting epoch`. The shard had no primary for 90 s, until the run ended. Every node reported that a running witness had data or did not answer.

**Cause.** A restored node starts a history only on three empty witnesses, and counted a log as empty if it ended at 0 or one position after the backup. An interrupted attempt leaves two more states:

- The primary first resets a witness's log to the backup's position, and sends the epoch start a round trip later. In between, the log ends at the backup's position.
- A second attempt appends its epoch start after that of the first, so the log ends two positions after the backup.

Those witnesses were not admitted yet, so there was no seal quorum either. The first guess, ordinary records after the epoch start, was wrong: a primary appends none before two witnesses are admitted.

**Fix.** `RestoreEpochs` counts a witness as empty if its log contains the backup's epoch and position, and has only epoch starts after it. The witness must also be unadmitted, or know a forced epoch after the backup.
All three must still answer.

**The same mistake elsewhere.** The first epoch of a new cluster recovers by itself after the same crashes. A forced failover tests no witness for emptiness. If it has not committed, the operator's repeated request finishes it.

**Cost.** None.

**Test.** `InterruptedEpochStartTest` crashes the primary after each number of appends from 6 to 21. Without the fix, one crash after 10, 12 or 13 appends stalls the restore, and so do two crashes after 7, 8 or 9.
One run with 22 to 37 appends passed with the fix. The case was not repeated on real processes, where eight further runs with timed kills had missed the window before the fix.
