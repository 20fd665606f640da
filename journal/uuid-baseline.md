# The baseline with UUID keys

## Problem

The load generator's keys were `run7-1`, `run7-2` and so on. They sort together, so that a new key lands beside the last one, in both RocksDB and PostgreSQL's B-tree. Real clients send UUIDs.
The comparison with PostgreSQL also measured for only 10 s, which can miss a compaction.

## Options for the keys

The history stores no keys. The checker derives a payout's index from its key, so the function must be invertible.

| Option | Result |
|---|---|
| A random UUID, and a map from key to index | About 50 more bytes a payout, where the whole history takes 40. |
| AES on the index | It is invertible, but a UUID's 6 fixed bits leave only 122, and each thread needs a cipher. |
| **A hash in the first half, and the index times an odd number in the last 62 bits** | Chosen. The first half decides the sort order. The second is inverted by one multiplication, and the whole key is then formatted again and compared. |

There is no option for sequential keys, because no user's load has them. To measure release 0.6.1, copy `KeySpace.java` into its checkout: that is the only change.

## Release 0.6.1 (81c5286b) against PostgreSQL 18

Three alternating pairs on 32 idle AMD EPYC vCPUs, with windows of 60 s. All six passed the history check. The host had other load in payoutdb's first run.

```sh
benchmarks/postgres/run payoutdb --duration 60 --warm-up 20,4,12,5
benchmarks/postgres/run postgres --duration 60 --warm-up 9,2,8,3
```

| Operations for each CPU second | payoutdb | PostgreSQL | Ratio of the medians | With sequential keys and 10 s |
|---|---|---|---|---|
| Single payouts | 2,046, 2,201, 2,177 | 2,872, 3,504, 3,414 | 0.64 | 0.91 |
| Batched payouts | 2,346, 2,542, 2,486 | 4,362, 6,321, 5,763 | 0.43 | 0.52 |
| Single reads | 13,320, 13,645, 13,706 | 10,804, 9,121, 9,034 | 1.50 | 1.41 |
| Bulk lookups | 20,698, 24,496, 22,886 | 66,945, 64,810, 68,436 | 0.34 | 0.61 |

| CPU time of the median run, in µs | Followers | Primary | Routers, or the service | Gateways | Witnesses | Coordinators |
|---|---|---|---|---|---|---|
| payoutdb, a batched payout | 214.5 | 112.6 | 18.5 | 29.7 | 21.9 | 5.1 |
| PostgreSQL, a batched payout | 74.4 | 85.3 | 13.9 | | | |
| payoutdb, a looked-up key | 30.6 | 0.5 | 10.9 | 0.7 | 0.5 | 0.6 |
| PostgreSQL, a looked-up key | 9.7 | 0.1 | 5.2 | | | |

PostgreSQL's figures hardly moved. payoutdb's writes and bulk lookups got a quarter and 42% worse. The keys and the window changed together, and the longer window also
leaves more payouts to look up, so these runs do not say how much each contributes. The four followers are half of a payout's cost, and three times PostgreSQL's.
