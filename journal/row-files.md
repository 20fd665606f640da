# Row files: accounts, claims and payouts outside RocksDB

## The problem

With UUIDs as keys, RocksDB's writes, compactions and checks of absent keys were 45% of a cluster's CPU time ([baseline](uuid-baseline.md)). Random keys make every flushed
table overlap every level, so a row that never changes again is rewritten about ten times. A new payout also asks twice whether its key is absent, and each answer
visits a filter of every level through a small block cache. In a large gap, the same work competes with applying the log.

All figures here come from a machine that other work kept at a load average of 40 to 170, on 32 cores. They are CPU times, most of one run, so trust only large ratios.

## The roofline

A payout writes about 550 bytes in three rows: its claim, itself and its account.

| Step | Floor | Measured |
|---|---|---|
| Writing a payout: three keyed hashes, checksums and slots, and one copy into the page cache | About 1 µs | 1.5 to 2.1 µs alone, and 2.9 with the other tables and the caller's encoding |
| Reading an account: one cache miss for its slot, and one for its row | About 0.3 µs | 0.7 µs, of which 0.3 find the slot. Both misses are also misses of the TLB. |
| An absent claim or payout: one slot for each tail, and one filter block for each index | About 0.3 µs | 0.4 to 0.8 µs at 4 million payouts, once the filters' pages are mapped |
| Reading an old row: three reads of the page cache, and one page to decompress | About 10 µs | 12 µs |

## The options

`bench state --random-keys --payouts 4000000 --lookups 100000`, one run each. The first column is a whole follower's CPU time, of which about 15 µs are not the store's: applying, the journal, garbage
collection and the compiler. A lookup reads a claim and a payout.

| Store | µs a payout | Lookup of one of the last 750,000 keys, µs | Of any key, after a start | Of an absent key | Disk, bytes a payout |
|---|---|---|---|---|---|
| RocksDB as in 0.6.1, with the [row cache](row-cache.md) | 50.8 | 9.1 | 57 | 14 | 414, without the cache's files |
| The same with 64 MiB memtables and block cache | 50.5 | 9.4 | 44 | 14 | 410 |
| Also with universal compaction | 35.1 | 9.0 | 52 | 20 | 427 |
| Also with blob files for values from 160 bytes | 31.8 | 9.3 | 66 | 31 | 601 |
| **Row files** | **24.6; 23.6** | 9.9 | 32 | **2.1** | 454; 535 |

Row files are the default. `row_files_enabled=false` selects the third row. Blob files were not kept: they compress each value alone, and copies and verification would have to learn a further kind of file.

The row files' own share, from a profile of the same run, in µs a payout: writing 2.9, sealing 1.5, merging runs 2.8, merging indexes 0.4 and compacting the accounts 0.2. The tables that
remain in RocksDB take 1.5. So the store fell from about 36 µs to about 9.

In a whole cluster on a separate machine, with windows of 10 s and one run each, a batched payout fell from 392 to 284 µs. Other changes lay between those two commits, so that is not this change's own gain.

### A long history

The store alone, in a heap of 256 MiB, with 150 million payouts of two rows each. Their values were cut to 10 and 24 bytes to fit the disk, so the index has its real size, and the runs do not. One run each.

| Measure | 4 million payouts | 150 million |
|---|---|---|
| Writing, with all merges, in each quarter of the fill | | 3.5, 4.0, 4.2 and 4.2 µs a payout |
| An absent key | 0.4 to 0.8 µs | 1.5 µs |
| The same with an emptied page cache: the first 20,000; the next 40,000 | | 15 µs; 4 µs |
| A recent row; an old row | 3.7 µs; 12 µs | 4.6 µs; 21 µs |
| An old row with an emptied page cache | | 120 µs of CPU time, and a p99 of 3 to 9 ms on a shared disk |
| Opening | 1.3 s, with 750,000 accounts | 0.9 to 1.4 s, without accounts |
| Anonymous memory of the process | 310 MB | 262 to 347 MB |
| Filters, which should stay in the page cache | 11 MB | 400 MB |
| A row of an ordered scan, as in a backup | 0.3 µs, at 1.5 million | 0.5 µs, cold |

[A later entry](large-history.md) has a whole cluster with a large history, and corrects the next estimate.

From the sizes of the benchmark's files, a further payout takes about 240 bytes: 180 to 197 in a merged run, 19 in the index and 29 in RocksDB. The rest of the disk column is constant: the accounts, and up to 32 runs that are not compressed.
Converting a state of 1.5 million payouts and 750,000 accounts took 16 s of CPU time, from which the changelog's 15 minutes for 100 million are estimated.

## The design, and why

**Rows stay in key order.** The first sketch appended rows once, unsorted, behind a hash index. That is the cheapest write, but backups, the comparison of two nodes' rows, the joining of
two damaged states, migrations and two prefix scans all rely on ordered snapshots, and each node has its own hash key. Each would have needed a new protocol, and derived keys a second row in RocksDB. Sorting each tail once costs about 0.3 µs a payout,
and a scan then merges the runs. So no caller changed, and the simulation's model of the store still holds. A scan by prefix reads the whole tail and seeks in every run: up to 13 ms at 4 million payouts, and 27 to 47 ms at 150 million. Cold, it took 270 ms, so a large shard first does it on another thread.

**The index names a run, and not an offset.** So an entry has 8 bytes, and runs can be merged without touching the index: a merged run stands for a range of numbers. The price is one directory page
for each read, which scans need anyway.

**Runs are merged once.** Without that, a payout that is stored while it is pending and again when it is paid would stay twice, and 150 million payouts would make about 2,000 runs. A merge takes the oldest 16 of 32 runs and drops
the rows that the newer 16 replace, so a payout that becomes final within about 1.3 million others is kept once. A later change, such as a return, leaves its old row forever.

**Recent runs are not compressed.** They were at first, with Zstandard's level -1 and pages of 4 KiB, read with `pread`. A lookup of a recent key then took 43 µs, against 9 with the row cache, which row files replace. Three system calls were 30% of that, and the
decompression 20%. Mapped pages of 1 KiB brought one row to 3.7 µs. They take up to 0.5 GB more disk, which is less than the row cache did, but it makes a small shard's bytes a payout look high. Merged runs and large indexes still use `pread`, because a cold
page fault reads its neighbors too, and delays a safepoint.

**Accounts are a log, and not a table that is updated in place.** Updates in place need a redo log and checkpoints, and a snapshot would need copies. A log's snapshot is its length. It is rewritten when over half of it is outdated. A start reads it, in
0.4 to 0.9 s for 750,000 accounts, which also warms it. Its hash table is in native memory, so that millions of accounts cannot exhaust the heap, and is never stored, so that no disk can make a key absent.

**The files are synced before each commit.** RocksDB may flush the manifest at any time. A listener on its flushes could sync later, but it cannot stop a flush after a failed sync. Two fsyncs for each generation are simpler.

**An older state is converted at its start,** through ordinary writes, each of which deletes its range from RocksDB in the same batch. A conversion in the background would shorten the upgrade, but every absent key would have to ask
RocksDB until it ended, and scans would have a third source. Staged rows and a copy of another node's files take the same path, so nodes with either setting can copy each other.

**A later split by bucket** is one sequential pass over the runs, which builds new indexes. The index does not begin with the bucket, because a payout follows its account, and not its key.

## What it costs

- It is a storage engine of our own, of about 2,500 lines.
- A damaged row of a log has no known key. So a start does not open such a state, and a running node cannot scan that log's tables, although it can still read other keys. A repair from any intact node is unaffected. Joining
  two damaged states, which is needed only if every node is damaged, works for damage in runs, and not for damage in a log.
- A scan of the accounts sorts them first, in windows of 524,288 keys. A node that compares its own rows with a peer's, on a slow link, repeats that for each page.
- Sealing does not pause for a failover. In a gap of 500,000 payouts it took 1.3 s of another core.
- Mapped files count in a process's resident size, although they are page cache.
- The rows about payroll files stay in RocksDB. They expire after weeks, so they are too many for a resident log, and final runs would never free them.

## What failed, and wrong guesses

- **The first start after a compaction took 40 s.** The compaction copies rows in the order of their slots, and a start inserted them into a table that began small. With linear probing, sorted hashes then pile up at the table's beginning, in quadratic time. The manifest now has the table's size. No test had enough accounts to show it; the benchmark did.
- **`ByteBuffer.wrap` was not free.** The node's limits on inlining keep the compiler from removing it, and it was a fifth of a lookup. Variable handles replaced it.
- **Sorting all offsets of the resident log** would have taken 20 bytes of heap for each row, outdated ones included. That was found by reading, and led to the windows.
- **One thread for all merges was too few.** While it merged an index of 300 million entries, 35 small indexes piled up, and an absent key took 14 µs instead of 1.5. The sealing thread now merges the small ones. The long fill was not repeated after that.
- **Larger memtables alone gained nothing.** The cost is the rewriting of levels, and not the count of flushes.
- **The power-loss test under `strace` failed once, wrongly.** With several threads writing, `strace` breaks a call into two lines, and the test then ignored that write and truncated a synced file. It now joins the lines.

## Tests

`RowFilesFaultTest` cuts the power after every append, commit and deletion of seeded histories, and recovers each manifest that RocksDB may have made durable. It flips bits throughout each kind of file, and fills the disk at
each append. Four mutants remove a sync of a file, a sync of the directory, the flush before a deletion and a checksum, and it catches each. `RowFileStoreTest` compares the whole store with a sorted map, beside its threads.
`RocksPowerLossTest`, `StoreFaultIT`, `LargeShardIT`, `BackupIT`, `CompatibilityIT` and `UpgradeIT` run on row files too, and a chaos run of 9 epochs passed with tails of 16 KiB and copies of files.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Row files

A node keeps its accounts, claims, payouts and the tables `B` and `C` in row files, beside RocksDB's files. RocksDB holds the other tables, and the `RowManifest`, which lists each row file with its
length and checksum. A write first makes its rows durable in the files, and then commits the new manifest in one batch with its other rows. A start discards
the bytes and files that the manifest does not list. If RocksDB still has rows of these tables, the start moves them.

| File | Content |
|---|---|
| `<id>.rows` | A log: rows in the order of their writes. A start reads each log to build its hash table. The **resident log** has all accounts, and is rewritten when over half of it is outdated. The **tail** has the newest rows of the other tables. The manifest has the XOR of a log's stripes of 16 KiB, from which a start or a scan recomputes damaged rows. |
| `<id>.run` | Rows sorted by key, in a tree of pages. A tail becomes a run at `row_tail_bytes`. When there are 32 such runs, the oldest 16 are merged into one with Zstandard pages of 4 KiB, without the rows that were replaced. That run is final. The rows of table `C` go to runs of their own, which are merged again whenever one is no larger than the newer ones together. |
| `<id>.index` | The hash index of some consecutive runs, in buckets. An entry is 40 bits of the key's SipHash-2-4 and the run's number. Each store draws its own hash key. |
| `<id>.filter` | For each bucket of one index, 128 bytes with its location and its Bloom filter |

Every row of a log, every page and every bucket begins with a checksum that also covers its file's ID and its offset. A lookup verifies all that it reads.
A row is its key's length in 2 bytes, its value's length in 4 bytes, its key and its value. A value length of -1 marks a deletion.
