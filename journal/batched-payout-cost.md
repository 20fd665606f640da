# A batched payout's CPU time in 0.3.0 and 0.4.0

## Problem

In [the comparison with PostgreSQL](postgres-comparison.md), a batched payout took 384 to 398 µs in 0.4.0 and 182 to 204 µs in 0.3.0. The four
followers took 177 to 199 µs against 77 to 81. We suspected the [row cache](row-cache.md), the smaller generations and memtables, and the compaction options.
But those runs also differed in the VM, the accounts (750,000 against 200,000) and the duration (10 s against 16 s).

## Method

```sh
bin/payoutdb bench load --shards 1 --preload --batch-fraction 1 --reads-per-shard 0 --payouts-per-shard 8000 --warm-up 10 --duration 30
```

Release 0.3.0 and commit d6c0a493 ran alternately, and all six checks passed. Each thread's CPU time was read from `/proc` once a second. In the first run of 0.4.0 and in the
one with a larger index, async-profiler sampled the primary and one follower. The second run of 0.4.0 acknowledged 8,646 payouts a second, and the others 7,928 to 8,159.

**The machine had 32 vCPUs and a load average of 105 to 195.** That raises every cost, and may hide a difference that an idle machine would show.

## Results

| CPU µs a payout, for each run | 0.3.0, 200,000 accounts | 0.3.0 | 0.4.0 | 0.4.0, larger account index |
|---|---|---|---|---|
| **One follower** (mean of four) | 32.8 | 40.2; 37.1 | 40.2; 33.5 | 39.7 |
| Its event loop | 14.2 | 17.1; 16.5 | 15.0; 13.3 | 15.6 |
| Its blocking threads: writes of the store, cache and journal, and read-ahead | 7.2 | 7.1; 6.6 | 8.2; 7.4 | 7.0 |
| Its RocksDB flushes | 1.9 | 1.9; 1.9 | 2.6; 1.8 | 2.2 |
| Its RocksDB compactions | 4.5 | 10.4; 8.6 | 9.3; 5.6 | 10.4 |
| Its garbage collection | 2.2 | 1.3; 1.2 | 2.4; 2.7 | 1.4 |
| Its JIT compilation | 2.7 | 2.2; 2.2 | 1.7; 2.2 | 2.2 |
| **Primary** | 81.9 | 81.2; 77.5 | 100.5; 75.5 | 102.6 |
| Its event loop | 53.0 | 53.6; 50.8 | 53.2; 44.4 | 63.7 |
| Its blocking threads | 11.8 | 10.0; 9.6 | 20.2; 12.6 | 14.4 |
| Its garbage collection | 3.9 | 2.3; 2.5 | 10.0; 7.0 | 4.3 |
| **Gateways** | 27 | 24; 23 | 46; 34 | 45 |
| **Witnesses** | 71 | 53; 50 | 40; 30 | 47 |
| **All server processes** | 353 | 356; 336 | 382; 303 | 391 |

## Findings

- **The doubling did not reproduce.** With 750,000 accounts, a follower costs the same in both releases, within the noise.
- **The accounts matter.** In 0.3.0, a follower costs 13 to 23% more with 750,000 accounts than with 200,000, mostly in compactions.
- **10 s is too short a measurement.** Compactions come in bursts. Within the first run of 0.4.0, the four followers took 117 µs in the cheapest 10 s and 225 µs in
  the most expensive. In the first run of 0.3.0 they took 111 and 195 µs.
- **The gateways, and the primary's blocking threads and garbage collection, cost more in every run of 0.4.0.** The likely cause is the continuous scan of the bank's receipt log,
  which 0.3.0 lacks. It parses each receipt, and reads its claim and its payout. The scan was 2 to 5% of the primary's samples, and all read-ahead another 3 to 9%.
  A node's heap is also 32 MiB smaller, and holds the cache's index. These causes were not measured separately, and the gateways were not profiled.
- **The row cache** takes 6 to 7% of a follower's samples for reads, and 4 to 5% for writes. Reads from RocksDB take 2%.
- **The two reads of absent keys** for each payout take 12 to 15% of the primary's samples, or 3 to 4% of all server processes' time. Followers do not make them.

## Options

None was adopted.

| Option | Result |
|---|---|
| 1,500,000 instead of 1,250,000 slots in the account cache's index | No gain. Misses went from 1.8 to 1.0% of the primary's samples, and from 1.2 to 1.6% of the follower's. |
| Fewer files in level 0, for cheaper absent keys | Not run. It helps only the primary, and adds compactions on five nodes. |
| Filters without partitions | Not run. On a large shard, each miss of the block cache would load a file's whole filter. |
| A larger heap | Not run. A node's peak memory leaves little room below 512 MiB. |

The higher CPU time of `bench drain` was not examined. A conclusive comparison needs both releases on one idle machine, with 750,000 accounts, for at least 60 s.
