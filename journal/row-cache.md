# The state's cost: a row cache in front of RocksDB

## Problem

Five nodes apply every payout, and a failover applies its gap on the critical path. `bench state` measures that path alone. With
750,000 accounts, a follower spent 35 µs of CPU time on a payout, 367 ms on a gap of 50,000, and 23 µs on a lookup's two rows.
The largest part of the profile was reading accounts: their cache held two thirds of a full shard's.

"Idle" is a 32-vCPU machine with nothing else running. "Shared" is the same type at a load average of 25 to 90, where the same
code takes up to 2.5 times as much CPU time. Variants that are compared ran there at the same time, once.

## Layouts and engines

`StateLayoutExperiment` and the row file prototype are in commit 5e533c53. It writes the three rows of 8 million payouts, and
then reads random keys' claims and payouts (shared). Each cell has keys that begin with their pay run, and then UUIDs.

| Design | CPU µs a payout | Bytes written | Bytes stored | Lookup, CPU µs | Absent key, CPU µs | Lookup with a cold page cache, µs |
|---|---|---|---|---|---|---|
| RocksDB's default level sizes (before) | 15.7 / 22.3 | 735 / 1,376 | 130 / 213 | 44 / 43 | 3.0 / 9.2 | 509 / 559 |
| A base level of 48 MiB, and files of one table (kept) | 12.2 / 21.6 | 552 / 1,329 | 133 / 209 | 40 / 46 | 3.4 / 13.9 | 538 / 502 |
| The same, with a column family for each table | 10.7 / 20.6 | 353 / 1,230 | 129 / 209 | 41 / 47 | 4.6 / 12.6 | 775 / 718 |
| One row for claim and payout: two puts, one read | 8.8 / 14.5 | 497 / 1,015 | 121 / 164 | 20 / 19 | 2.0 / 3.8 | 402 / 455 |
| A row file with sorted runs of fingerprints | 2.6 / 2.5 | 634 / 737 | 423 / 527 | 13 / 14 | 8.9 / 8.8 | 833 / 1,028 |

Universal compaction, in another run, cost 13.2 µs against 13.5.

- **One row for claim and payout** needs both on one shard. With 40 shards that holds for one key in 40, so it would
  improve only benchmarks of one shard.
- **Column families** gain 5 to 12% of the store's writes, and would need a rewrite of every stored row.
- **The row file** writes 5 to 9 times more cheaply. But a follower spent about 30 µs on a payout on that machine, and applying on five
  nodes is about half of [a batched payout's cost](cpu-per-payout.md#the-limit-that-remains). From these parts we estimate 1.2 times for
  batched payouts, and 1.35 with UUIDs. It was not run in a cluster. It takes three times the disk, is 1.5 to 2 times slower
  with a cold cache, and has no recovery, ordered scan or repair. An own engine had to win by 1.5 times, because a false "absent" pays twice.
- **`mmap` with resident filters** was rejected without a run. A filter that is verified once and then read from the page cache could
  turn disk damage into a false "absent".

## Chosen: the row file as a cache

Reads concern recent payouts, and each payout reads its account. `RowCache` appends those rows to a ring file when they are
written, and indexes them in 30 MiB of heap. A hit is one `pread`, a checksum and a comparison of the key. Anything else is a miss, so
the cache needs no recovery and no migration. Accounts are preloaded at a start. Payouts are not, so after a restart
older ones cost a RocksDB read.

Mapping the file would save much of the 2.3 µs of a read, but would add up to 768 MiB to the resident size that operators see.

## The event loop

| Change | Gain by itself |
|---|---|
| The row cache (7a9a92ee) | A payout: 49.8 to 43.6 µs of process CPU time. A recent key's lookup: 6 µs against 35 uncached (shared). |
| Packed rows in reused pages, indexed on demand; accounts encoded without messages; a hash map for new pending entries | A gap: 476 to 424 ms on the loop (an 8-vCPU VM, 250,000 accounts, one run) |
| The loop parses its chunks itself | 424 to 294 ms (the same VM) |
| Sorting by abbreviated keys; direct buffers for puts | Not timed apart. Sorting was 15% of the samples of the threads that write. |

With everything but the sort, a gap takes 243 to 271 ms instead of 351 to 389, and a payout 22 to 25 µs instead of 31 to 35 (idle, 72123dac against
0c9c4b32, alternately). An absent key rose from 2.8 to 5.8 µs, presumably because level 0 may now have eight files instead of six.

## Wrong guesses

- We expected the second row to halve the loop's time, since it removes about half of the map operations. It gained 11%. The loop was waiting for cache
  misses, on messages that another core had parsed. Parsing them again costs less than reading them.
- Without any read-ahead, a payout costs the process 25 instead of 30 µs, but a gap takes 630 instead of 322 ms.
- Longer allocation prefetches, blocks of 16 KiB, ordinary object headers and AVX2 changed nothing beyond the noise.

## The limit that remains

Parsing and applying a payout, on one thread and without a store, takes 2.4 µs in the fastest block of 1,000 and 5.6 µs in the
median one (shared). The profile is flat: 19% parsing, 28% encoding rows, 13% finding and decoding the account. A much lower cost needs
rows that are changed in place, without Protobuf messages.
