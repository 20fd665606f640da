# The simulation did not count a new primary's copied records as fsynced

**Found by** seed 13100111, and then by seed 12004760.

**Symptom.** `evidence-discarded-early`: a full witness trimmed through position 208 during a recovery, while the monitor had 207 for the east region.

**Cause.** The check was wrong. The new primary in that region had copied positions 208 to 258, and had fsynced its epoch start after them.
The monitor counted a primary's fsync only for the records of its own epoch, and `RecoveryTrimmer` trims before any of those is committed.

**Fix.** Once the fsync of a record that a node has created completes, `ObservedLogStore` counts the node's committed records before it. Nothing is counted before that fsync.

**Cost.** None. The product is unchanged.

**Test.** Both seeds failed before the change and passed after it. There is no scripted test.
A model that had not written the change read it, and found the check as strict as before.
