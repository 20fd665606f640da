# CPU time of a payout and a read

The figures come from [the comparison with PostgreSQL](postgres-comparison.md): one shard at 12,000 payouts or 30,000
reads a second. "Idle" and "busy" name two VMs with 32 vCPUs. The busy one had a load of 50 to 130, so its figures only
indicate a direction.

## Roofline

Unit costs on one busy core: an HTTP request 14 µs, a RocksDB put 4.5 µs with its compaction, a get 5 to 9 µs, and an
unbatched message's round trip 20 to 27 µs on the server.

| Operation | Work | Roofline, µs | Measured, µs (idle) |
|---|---|---|---|
| Batched payout | 4 puts (claim, payout, account, index) and the account's get on each of 5 nodes; 2 gets of absent keys; about 10 µs of JSON and hashing | 135 | 182–204 |
| Single payout | The same, and one HTTP request | 150 | 303–340 |
| Single read | One HTTP request, and 1 or 2 gets | 25 | 80–94 |
| Key of a bulk lookup | 2 gets (claim, payout), and about 3 µs of JSON | 17 | 64–68 |

Fsyncs are no limit. The primary and each witness do at most one in 3 ms, which together is 0.11 for each payout.

The roofline's account read is now a cache hit for up to 500,000 accounts, which lowers the first two rows by about 30 µs.
Its gets are too cheap, as it turned out: one from a file costs 11 to 15 µs on these VMs.

Twice PostgreSQL's efficiency would be 362 µs for a single payout, 98 for a batched one, 56 for a read and 7 for a key.
The second and the last are at or below this roofline, so they need a different layout of the state, and not tuning.

## Profile

| µs (idle, 1fd65a6; in brackets 5844810) | 4 followers | Primary | Routers | Witnesses | Gateways | Coordinators |
|---|---|---|---|---|---|---|
| Single payout | 108–120 (170–195) | 72–78 (82–88) | 74–79 (71–73) | 29–41 (27–30) | 18–19 (16–18) | 3 (15–20) |
| Batched payout | 77–81 (123–129) | 51–54 (55–58) | 16–18 (14–17) | 19–27 (19–21) | 17–22 (15) | 2–3 (17–32) |
| Single read | 32–40 (34–38) | 1 | 44–51 (46–49) | 1 | 2 | 1 (4–5) |
| Key of a bulk lookup | 53–56 (34–38) | 0 | 10–11 (12–14) | 0 | 1 | 0 |

The coordinators' gain is that of [dropping their optimizing compiler](acknowledgement-latency.md), and belongs to short
runs only. The two sets of runs differ in length, and so in the number of stored payouts.

async-profiler, in percent of a process's samples (busy). "Before" is d4f1ca1 under single payouts. "After" has the account
cache and packed rows, under batches, in a window with a compaction:

| | Follower before | After | Primary before | After |
|---|---|---|---|---|
| Gets | 24 | 2 | 22 | 12, nearly all of absent keys |
| Garbage collection | 19 | 9 | 15 | 8 |
| Applying records without their gets; afterwards with packing | 12 | 20 | 11 | 12 |
| Writing a generation | 11, and its encoding | 15 | 6, and its encoding | 7 |
| RocksDB's flushes and compaction | 4, with no compaction | 34 | 2 | 22 |

- The router under single reads: 30% the `writev` of HTTP replies with loopback TCP and the client's wake-up, 11% `recv` and
  `epoll`, 7% writing JSON. PostgreSQL's service costs more than the router: 55 to 62 µs.
- A follower under bulk lookups: 73% RocksDB's `get`. Of those 73, 27 load data blocks (7 read, 7 decompress, 6 insert
  into the cache), 19 check filters, and about 10 search indexes. The rest is spread over dependent memory accesses.

The guess before the first profile was that messages, TLS and fsyncs would dominate. Keeping five copies of the state does.

## Attempts

**Spacing a router's messages (kept, 4eaddca).** A busy loop sends its reads, and its writes to each shard, at most once
in `router_batch_interval_ms`.

| | Without | With |
|---|---|---|
| Read, µs (busy, one commit, 0 against 2 ms, one run each) | 113 | 98 |
| Single payout, µs (the same runs, both saturated) | 473 | 436 |
| Read, µs (idle, one run at 00d8aa2 against three at 5844810 with 1 ms) | 116 | 87–97 |
| Read p50, ms (the same runs) | 1.6 | 2.5–2.8 |

The last two rows include other commits. The gain for writes is within the noise. The first version also delayed a
lightly loaded router, where there is nothing to merge. With it, seed 1 of `ReadPropertyTest` got too few answers from
lagging followers (22, and it requires over 50), although no answer was wrong. The delay now starts at two writes or ten reads a
millisecond ([read-routing.md](read-routing.md)), which that test does not reach; `SendTimerTest` and the benchmark's history check cover it.

**A fixed young generation (kept).** The parallel collector's adaptive sizing had shrunk eden to 20 MiB, with six pauses
a second. The four followers of one cluster each got different options, and so the same work (busy, saturated, one run
of 15 s):

| Options | Collector, s | Process, s | Peak RSS, MiB |
|---|---|---|---|
| Parallel, adaptive, 48 MiB | 2.5 | 14.1 | 470 |
| Parallel, fixed, 48 MiB | 2.1 | 11.0 | 491 |
| Serial, 48 MiB | 2.1 | 11.3 | 496 |
| Parallel, fixed, 80 MiB (chosen) | 1.4 | 9.7 | 451 |

The heap's limit then rose by the same 32 MiB, to keep the old generation's. The effect on failover time was not measured.

**RocksDB options, first round (none kept).** A stand-alone program wrote the rows of 700,000 payouts and read them at random (busy,
one run each):

| Options | µs a payout | µs a lookup (2 gets) |
|---|---|---|
| Present | 17.4 | 30 |
| No compression (134 instead of 78 MB) | 16.7 | 24 |
| Hash index in data blocks | 19.5 | 25 |
| Unpartitioned filters and indexes, outside the cache | 18.0 | 18 |
| The same, with no compression and a hash index | 17.5 | 17 |
| No compression, and `mmap` | 20.5 | 19 |

None helps writes. Resident filters help reads most, but take 3.7 bytes for each payout, and keys never expire.

**Longer intervals (not kept).** A group commit of 6 ms with one router loop gave 350 instead of 479 µs a single payout,
but the run was saturated, with a p50 of 2.7 s, and batches cost 328 instead of 259 µs (idle, 00d8aa2). A group commit of
5 ms with fetches every 100 ms and a 128 MiB young generation gave 408 instead of 436 µs (busy, saturated).

**A cache of account rows (kept, with 0d76d0b).** Every node reads the account's row for each payout. `CachingKeyValueStore`
keeps those rows in 32 MiB outside the heap, written through, in buckets of 512 bytes. By the profile it saves 22% of a
follower's time and 10% of the primary's. RocksDB's own row cache was rejected without a trial: it is consulted for each file,
and every compaction empties it. The cache holds about 500,000 accounts with short IDs, so the benchmark's 200,000 flatter it.
A shard of 750,000 uniform accounts should hit two thirds of the time; that was not measured. To pay for it, the block cache
went from 32 to 16 MiB and a memtable from 24 to 16 MiB. At the target load, after a bulk load of 750,000 payouts, the largest
node had 502 MiB at the start and 500 MiB after four minutes (busy). Its peak over the whole run was 578 MiB.

**Packed rows (kept).** A generation held about 20 objects for each payout for 2 to 4 s, so all were promoted. A payout
with its receipt is now encoded at the end of its chunk, into one array that is reused, with its account. A claim is encoded at
once. Rows of a gap stay mutable. By the profile this halves the collector's share. It was not timed apart from the cache.

**Encoding a generation while it is written (kept, 0d76d0b).** With packed rows, young collections took 3 ms, but a write
still promoted 26 MiB, presumably the list of its mutations. The store now takes a lazy iterable. In the minute of writes
after the bulk load, the primary's full collections fell from one every 8.5 s to one every 21 s with packed rows, and to one
in all with both (busy; the same on the idle VM).

These three and huge pages together, on one idle VM with `--duration 6`, one run each:

| | d4f1ca1 | 04f684b |
|---|---|---|
| Single payout, µs; p99, ms | 486; 133 | 281; 48 |
| Batched payout, µs; p99, ms | 267; 96 | 220; 49 |
| Single read, µs | 95 | 88 |
| Key of a lookup, µs; p99, ms | 57; 631 | 54; 136 |

The first row overstates the gain. Going by the followers' time, a compaction fell into the first workload on the left and
the second on the right, and the left run also waited longer for its host's CPUs.

**Transparent huge pages (kept).** Two of the four followers of one cluster got them, and so the same work. They used 6 to 11%
less CPU time than their neighbours under writes (busy), although the neighbours also carried the profiler. Before it was
attached, the difference was 2 to 6%. Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) changed nothing in RocksDB.

**Less inlining.** The nodes have it [for failovers](failover-speed.md). Two followers with it used 21% less CPU time in their
first minute, and within the noise no more afterwards. One idle run with it in every process cost the router 12 to 29% more, so only nodes have it.

**Compaction (a trigger of 6 files kept).** Each file of level 0 spans all tables, so its compaction rewrites the whole next
level. The stand-alone program wrote 2 million payouts (busy, one run each). Microseconds a payout:

| Memtable, compaction | Sequential keys | Random keys |
|---|---|---|
| 24 MiB, 4 files (before) | 12.0 | 14.7 |
| 16 MiB, 4 files | 13.6 | 18.3 |
| 16 MiB, 8 files | 10.8 | 13.9 |
| 16 MiB, a base level of 48 MiB in files of 4 MiB | 12.0 | 16.1 |
| 16 MiB, universal, 4 runs; 6 runs | 10.9; 10.2 | 13.6; 12.6 |

Six files of 16 MiB compact as often as before. Each further file costs every get a filter check, and universal compaction
can double the disk space for a while.

**RocksDB options for reads, second round (none kept).** One process read 15 stores of 800,000 payouts in turn, so that the
machine's noise hit all alike. They happened to end with different numbers of files in level 0, which is in brackets.

| Options | µs a lookup (2 gets) |
|---|---|
| Present | 33.6 (3), 30.8 (0) |
| A block cache of 32 MiB; `HyperClockCache` | 28.6; 28.5 |
| Hash index in data blocks; blocks of 2 KiB; keys and values apart | 29.7; 29.6; 31.2 (2) |
| Partitions of 32 KiB | 28.2 |
| No compression | 30.1 (4) |
| Only one get in 16 fills the cache | 26.1 (1) |
| The same without compression | 22.2 |
| Resident filters and indexes; the same, and one get in 16 fills the cache | 25.4 (5); 19.7 |

Resident filters grow with the retained keys. Bounding them with `max_open_files` would make a large shard open a file for each
get. Rare filling would read a block many times when keys are read in order, as an audit of sequential keys does. We suspected
that an absent key costs a C++ exception in the JNI layer, but it costs 2.3 µs with or without `keyMayExist`.

**Reading a bulk lookup's rows on other threads (kept, 04f684b).** One event loop served at most 35,000 keys a second. A
follower now reads the rows of a message with 32 or more queries on up to three threads, and still decides freshness and answers
on its loop. Four alternating runs with 500,000 payouts and 80,000 keys a second (busy):

| `read_ahead_min_queries` | Load average | Keys answered a second | p99, ms | Followers' µs a key |
|---|---|---|---|---|
| 0 | 72 | 44,280 | 3,064 | 45 |
| 32 | 49 | 72,270 | 2,507 | 44 |
| 0 | 42 | 78,780 | 442 | 38 |
| 32 | 38 | 79,420 | 383 | 55 |

That is inconclusive. It may cost up to 40% more of the followers' CPU time, and it has not removed the overload: on the idle
VM the p99 at 100,000 keys a second is 136 to 356 ms, where it was 379 to 631. A request that finds the three threads busy is
still read on the loop. It stays for that latency, and the setting on an idle machine is the next thing to measure.

**One get for a cluster of one shard (not built).** There the claim is not needed to find a payout. It would improve this
benchmark by a third, and no real deployment. It would also make every read benchmark of one shard understate a real shard's load.

## One hot shard

One shard takes 12,000 payouts a second, single or batched, on the idle VM. Its primary uses 0.9 cores for single payouts,
and on the busy VM it fell behind. The acknowledgement's p50 is 38 to 41 ms and its p99 52 to 63 ms. It was 72 to 83 ms with the
full collections, and 163 and 214 ms at 00d8aa2. That still misses 50 ms: the two serial commits take at least 24 ms of round
trips, and queueing on the primary's one loop adds to them.

## The limit that remains

A batched payout costs each of five nodes about 20 µs, together more than the 98 µs that the goal allows for everything. A key
costs two gets of 15 to 25 µs under load, against 7 µs allowed. A single read costs the router 44 µs or more, mostly in the kernel
and the HTTP stack, against 56 allowed. None of these was built:

- A column family for each table, so that compacting accounts does not rewrite payouts, and a get checks fewer filters.
- A hash index over the log instead of an LSM tree for payouts, which would make a lookup one read, and end compaction.
- Parsing each chunk once on the primary. Serving the followers is 3% of its time.
