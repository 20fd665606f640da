# Damage in a journal

## Problem

Any invalid entry stopped the process, and its next start set the whole store aside. One flipped bit on the witness with the bodies, followed
by the primary's loss, cost about half of a gap's destinations. A journal that was cut off looked like a shorter, intact one. After a failed fsync,
a restart accepted entries that were only in the page cache.

## Decisions

**An unreadable chunk stays in the index,** with its positions and its epoch. Reads stop before it, and can begin after it. Cutting the log
there would have been simpler, but five nodes with one flipped bit each would then all lose their tails.

**The damaged process pulls.** A repair by the primary would have reused the append path, but the case that matters has no primary. Any log with the
same `(epoch, position)` has the same chunk, so nodes and witnesses share one repair, which needs no fence.

**Checkpoints make the replay exact again.** An unreadable entry has no known shard or type. If it was a truncation, the next append can follow
a stale tail, and the next commit mark can commit that tail. So after damage the replay accepts only what an `(epoch, position)` proves, commit marks
carry their epoch, and every change that no later entry implies is followed by a checkpoint and by a copy of it.

**A witness counts as empty only as long as it must.** With a known hole, that is until the hole is filled. Waiting for a readmission would block the seal
whenever the recovery's own read finds the damage, because there is no primary then. If its replay ends inexact, it waits for a readmission, and stores
that before the checkpoint that hides the doubt.

**Truncation is recognized by the file's size.** The writer extends the file durably before it writes there, usually within an earlier fsync. A separate
file with the journal's length would have cost a second fsync for each commit.

**Salts are derived.** A segment's salt was only in its header, so one bad block there made the whole segment unverifiable.

**Invalid bytes are overwritten with fillers.** Segments are deleted in order, so a damaged one could otherwise stay, and alarm, for a whole outage.

## Wrong guesses

`JournalDamageTest` compares randomly damaged journals with a model. It found these:

- Repaired chunks were lost again at the next open, because their entries preceded the checkpoint that made the replay exact.
- A write marker that was cut after 9 bytes became valid when the file was extended with zeros, which hid the truncation.
- A file that was cut inside its header passed for one with a torn write.
- The stored index pointed past the end of a truncated segment, into the next one.
- Rewriting whole blocks around an unreadable byte destroyed the valid entries that had been appended to that block since.

The simulated disks hid the fsync fault, because a failed fsync also removed the data from their caches. They now keep it readable, as Linux does.

A running node at first stopped for any unapplied chunk that no peer had, which 2 of 2,000 seeds reached. It now cuts an uncommitted tail as a follower. It
still stops if the chunk is committed, because it has reported that position.

## Not covered

A tail that was replaced by zeros is an old disk. Damage inside the last write before a crash is a torn write. A scripted test showed that an idle
process could keep such a write for any time, so a journal now adds an empty write after 150 ms without one. Archive files are not verified.

## A lost replacement

The random simulation found damage that left no damaged chunk. A standby had stored a gap without its bodies, replaced it with the whole chunks, and committed it. The damage took only the
replacements, so the journal showed the earlier version as intact and committed. The node applied it, and never served a read again, because no epoch start listed those payouts.

Treating every chunk without bodies as damaged would discard a whole evidence-only witness, and the gaps that a node rightly has without bodies. So a node whose journal had unreadable entries
marks only the committed ones that no epoch start lists. The ordinary repair then fetches them. The first version also marked chunks that were stored after the damage. A follower that
restarted between a gap and its epoch start then gave up records that it had reported.
