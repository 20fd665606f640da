# Log storage

Every commit waits for an fsync on the primary and on two witnesses, a witness serves up to 40 shards, and many chunks
hold one record. A failover reads tens of thousands of those chunks back.

All figures are from a 32-vCPU guest with ext4 on a virtual disk, shared with other work (load average 10 to 20 unless
stated), with chunks of 310 bytes.

## One journal for all shards

A file for each shard would cost a witness 40 fsyncs a round, so the shards share a journal. Entries collect in one
buffer, and each group is one write and one fdatasync. The groups that were just written double as the tail cache
(2 MiB), so there is no second cache to invalidate. The index takes 20 bytes a chunk, and up to 30 with spare capacity.

Sharing has a cost: segments are deleted oldest first, so the few chunks that an idle shard retains would keep all that
the others write later. Deleting from the middle would make a missing file undetectable. Instead, once the journal
exceeds twice its live bytes plus three segments, live chunks are copied out of the oldest segments, 256 KiB for each
fsync. A copy uses the same entry as restoring bodies.

### A full witness that stayed full

At first each trim made one such step. A full witness makes its primaries refuse writes, so the trims end, and the
compaction ended with them. In seed 52770 (3dabdb0) the three journals stayed at 36,410 to 37,459 bytes of a capacity of
35,191, with 10,300 live bytes. The oldest segment of one had 489 live bytes. **Wrong guess: a detached log,** which only
one of the three had, and which was empty.

The tiny sizes were not the cause. With the defaults, each idle shard retains 10,000 positions, about 3 MB. Those of 39
shards are the oldest bytes when the 40th fills the witness during a region's outage. Declaring the region lost is one
trim, which moved 256 KiB of those 120 MB and freed nothing. `JournalLogStoreTest` has that case at a smaller scale: 40 shards,
1.2 MiB live in 21 MiB. A restart did not help, and could cause the same state: segments were deleted only after a write,
so those whose deletion a crash had interrupted stayed.

| Option | Verdict |
|---|---|
| Compare the capacity with the live bytes | Rejected. The capacity protects the disk, which also holds the garbage. |
| A step for each heartbeat | Rejected. It needs a primary, and an idle shard gives 2.5 MiB/s. |
| A trim or a start begins a pass, and each step's fsync starts the next (`Compactor`) | Chosen |

A pass moves only segments that existed at the last trim. Without that limit it would never end if segment headers were larger
than segments. The rule of twice the live bytes remains, so a witness can be full when half of its capacity is live.

## Telling a torn tail from corruption

Cutting at the first bad checksum silently drops fsynced entries after a flipped bit. Failing whenever a valid entry
follows a bad one refuses to start after a power loss that persisted a later sector first. So each write begins with a
13-byte marker, and only one write is ever unsynced: a valid marker after the damage proves corruption. The checksum
includes a salt and the offset, so that a payload cannot imitate a marker. Damage to the very last write remains
indistinguishable from a tear.

The cut is fsynced before any new write. Otherwise a new entry of the same size could make the intact entries behind
a torn one valid again.

The crash test detects the removal of each of three safeguards. Of 60 seeds, 42 fail without the cut, 26 without the
directory fsync between deletions, and 11 when a segment is deleted before its trim is durable.

## Preallocation pays

One append and one sync in a loop for 1.2 s, three alternating runs each. A writer is a journal of its own.

| | 1 writer, syncs/s | p50, ms | 40 writers, syncs/s | p50, ms |
|---|---|---|---|---|
| Growing the file | 1,305, 1,746, 1,768 | 0.60, 0.42, 0.43 | 16,638, 17,740, 18,210 | 2.12, 2.14, 2.08 |
| Zeros 256 KiB ahead | 1,899, 2,262, 3,046 | 0.38, 0.34, 0.26 | 21,989, 21,825, 23,034 | 1.66, 1.71, 1.61 |

That is 23 to 32% more syncs on a shared disk, for writing each byte twice. Groups over 32 KiB skip it. Zero-filling
whole segments was not tried: 200 processes would write gigabytes at start.

## Merging reads: a wrong guess

The first version merged reads across gaps of up to 16 KiB. Reading 40,000 chunks of one shard out of 40 evenly
interleaved ones (gaps of 13 KB, warm page cache) then took 357, 188 and 169 ms, against 207, 119 and 106 ms with one
read for each chunk. Copying the gaps cost more than the system calls. The limit is now 2 KiB, which still merges a
node's own log. That value is an estimate, and a cold page cache was not measured.

Opening that journal (1.6 million chunks, 537 MB) took 0.72 and 0.86 s.

## RocksDB without a write-ahead log

The assumption was that one column family is enough for a crash to leave a prefix. RocksDB's pull request 9338 says
that it offers prefix recovery without a log only with `atomic_flush`, and its wiki page on atomic flush says that no
flush can then occur in the middle of a batch. The option is on. A test kills a writer and finds a prefix of whole
batches. `RocksPowerLossTest` also removes what the writer's system calls had not made durable, and finds the same.

A batch of 200,000 random rows (24-byte keys, 150-byte values) took 571 to 871 ms sorted first, and 613 to 802 ms
unsorted: no difference. At a load average of about 150, the totals were 1.0 to 4.4 s sorted and 2.0 to 6.8 s unsorted,
and the time inside RocksDB's write was 87 to 526 ms against 1.4 to 5.7 s. The sort stays because it shortens that
part. The sort itself and one JNI call for each row now dominate; sorting on key prefixes and passing one serialized
batch are untried. With a million such rows, a uniform get took 14 µs for a hit and 2 to 3 µs for a miss.
