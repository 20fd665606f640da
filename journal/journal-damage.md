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

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Damaged journals

A node or a witness finds damage in its journal at its start, in any read, or by background verification. It loses only the
unreadable chunks, and keeps serving the others. It asks the shard's other nodes and witnesses for each lost `(epoch, position)`, which
needs no primary. The invalid bytes are overwritten only after that.

- A **witness** counts as empty while it has a damaged chunk. If it may also have lost the end of its log, as in a truncated
  file, it counts as empty until a primary has readmitted it. Where no peer has the bodies, it takes the evidence alone.
- A **node** can simply trim a damaged chunk that it has already applied, because its state holds the same data. While an unapplied chunk is damaged, the node
  takes no role. If no peer has that chunk's bodies, the node takes the evidence alone, and treats it as uncommitted. If no witness supplies even the evidence
  within 20 s, the node archives its log from that chunk on, and catches up.

A node repairs a damaged state from a peer's snapshot. Each shard's log also has a random **history ID**, and a process whose
store has another ID counts as absent. See Damaged and foreign data.

### Journal

| File | Content |
|---|---|
| `journal-<sequence>.log` | A segment: a header, entries, and then an end marker or at least 13 zeros. Sequences are consecutive. |
| `journal.salt` | The base salt (8 bytes) and a checksum. A segment's salt is the base salt plus its sequence times 2^40. Recomputed if lost. |
| `journal.index` | A large witness journal's index at the start of one segment, from which an open then replays. It holds the segments' addresses and salts, 40 bytes for each run of chunks, and a checksum. Ignored if it is lost, damaged or of an earlier version. |
| `archive-s<shard>-e<epoch>-p<first>-<last>.<copy>.log` | Chunks that were removed from a diverged log. Never deleted automatically. Copied into an empty directory as `journal-000000000001.log`, it opens as a journal. |
| `*.tmp` | An unfinished file, deleted at open |
| `LOCK` | Locked by the process that uses the directory |

### Segment header

| Bytes | Field |
|---|---|
| 8 | `PAYOUTJL` |
| 4 | Format version |
| 4 | Size of the header |
| 4 | Checksum of the above. All versions share these 20 bytes. |
| 8, 8, 8 | Sequence, salt, and the offset at which the previous segment's entries end |
| 56 + metadata, for each shard | Shard (4), base epoch and position, end epoch and position (8 each), the IDs of those two epochs (4 each, since version 3), committed position (8), metadata length (4), metadata |
| 4 | Checksum of the fields after the first checksum |

### Entry

An entry is a checksum (4 bytes), the payload length (4), the type (1), the shard (4) and the payload. The checksum
covers the 8-byte sum of the segment's salt and the entry's offset, and then the rest of the entry.

| Type | Name | Payload | Meaning |
|---|---|---|---|
| 1 | `WRITE_START` | none | All earlier bytes had been fsynced when this write began |
| 2 | `SEGMENT_END` | none | The next segment exists |
| 3 | `APPEND` | `LogChunk` | A new chunk |
| 4 | `REPLACE` | `LogChunk` | A retained chunk with its bodies, repaired, or moved out of an old segment |
| 5 | `TRUNCATE` | `LogPoint` | The new end |
| 6 | `TRIM` | `LogPoint` | The new base |
| 7 | `RESET` | `LogPoint` | The new base and end |
| 8 | `COMMIT` | `LogPoint` | The committed record. Version 1 has no epoch. |
| 9 | `METADATA` | `BytesValue` | The shard's metadata |
| 10 | `CHECKPOINT` | `LogCheckpoint` | A log's epochs, bounds, committed position and metadata. It follows the log's first change in each segment, a new epoch, a truncation, a reset and new metadata, and is repeated 8 KiB later. |
| 11 | `FILLER` | zeros | Unreadable entries were here, and no log needs them any more |

A node's metadata is a `NodeMetadata`: its history ID, and also its replay point if the log has chunks that came from a witness or another follower.
It also lists the node's further logs, which hold uncommitted records until their salvage.

A witness can have several logs for one shard. The shard field of log `n` is `n * 65536 + shard`, and the metadata of
log 0 names the one that takes appends. The others were replaced by a reset, and keep their bodies until they are trimmed or salvaged.

### Recovery

| Finding at open | Result |
|---|---|
| An invalid entry in the last write of the last segment | The rest of that write is zeroed. Unless the journal was closed in order, later damage to that one write looks the same as a torn write. |
| An invalid header, an invalid entry anywhere else, or a read error | Damage. The replay continues at the next valid entry. |
| A missing segment, or a file without the 13 bytes after its entries | Damage. The writer extends a file durably before it writes there, so no crash leaves it that short. |
| Valid entries that contradict each other | `CorruptLogException` |

After damage, a log is exact again from its next checkpoint, with its unreadable chunks marked for repair.
Without a later checkpoint it has an earlier state, and reports that it may have lost changes. A file whose end was replaced by zeros
is an old copy, which no local check can recognize.

Every open writes the last write again, because after a failed fsync Linux shows pages that are not on disk.
Reads verify checksums too. A failed write or fsync stops the process, and is never retried.
