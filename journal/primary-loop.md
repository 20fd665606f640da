# The primary's loop, and what is left of the cluster's CPU time

## Problem

One shard took 1.57 times the payouts of release 0.6.1, where 1.8 is the least acceptable, and [all four ratios against PostgreSQL](front-end-cpu.md#the-comparison) were missed.

async-profiler on the primary's loop during a preload, at commit f384d79d on a shared machine:

| Part | Share |
|---|---|
| Applying, with the primary's listeners | 23% |
| New claims and payouts, of which lookups of absent keys are a third | 17% |
| Zstandard for the followers in other sites | At least 6% |
| TLS and sockets, for all peers | 8% |
| Reading and encoding the log for followers; for witnesses | 4%; 2% |
| Replies and handovers; the gateways' reports; choosing batches | 4%; 3%; 2% |

## A bulk thread for the other sites

The replication lane between nodes of two sites now runs on the bulk threads that [a gap's copy](gap-copy.md) uses. Followers in the primary's site get no compression and fetch three times as often, so they stay on the loop.

`bench load --shards 1 --preload --accounts-per-shard 400000` ran on 32 vCPUs, in the order of the rows, three times. Each run was stopped after its preload, so **none has a history check.** The host was busy, most of all in the first round.

| Version | Payouts a second | The primary's loop, µs a payout | Its bulk threads |
|---|---|---|---|
| 0.6.1 | 6,889; 15,119; 19,305 | 65.2; 54.9; 44.9 | |
| Before | 16,698; 22,026; 25,059 | 37.3; 35.2; 31.2 | |
| **With the bulk thread** | 33,395; 28,125; 36,294 | 26.1; 29.5; 24.5 | 4.0; 4.1; 3.6 |
| Also with the newest chunks kept parsed | 31,196; 29,363; 28,167 | 27.8; 28.2; 27.8 | About 4 |

The loop sheds the 4 µs that the bulk threads gain. The rest of the difference is probably the host, which withheld more time from the first two rows. It moves work, and saves none.

In the [final alternating runs](failover-pauses.md), with the history check, the preload of commit aa3b4929 took 33,003 payouts a second against 17,897. That is **1.84 times,** with pairs of 1.84, 1.79 and 1.85, and includes other changes to applying.

## What gained nothing, or too little

| Attempt | Result |
|---|---|
| Keeping the newest chunks parsed, because a primary reads each eight times | No gain in the table above |
| Row files written in aligned pieces of 2 MiB, so that Linux maps them with huge pages | In a C program, 20 cache lines at a random offset took 155 instead of 225 ns, and writing took 0.20 instead of 0.38 ns a byte. In a cluster, together with leaves of 512 bytes, the followers' loops took 5.4 instead of 6.0 µs for a looked-up key. But the sealer took 3.3 to 3.6 instead of 2.6 µs a payout on each node. One run each. |
| RocksDB blocks of 32 KiB, for cheaper Zstandard tables | Compactions took 1 to 3 µs a payout on each node with either size. |
| Loading a lookup's shard hints in one loop | 0.06 to 0.13 µs a key outside a cluster, of 15 |
| Writing zeros ahead of groups of 57 KB | 262 to 326 µs of CPU time for a write and its `fdatasync`, against 313 to 321, for twice the bytes |
| `fetch_interval_ms=100`, and the parallel collector for routers | 227 against 244 µs for a batched payout, and the same for reads and lookups |
| `-XX:CompileThresholdScaling=0.2` | 242 against 244 µs. Idle witnesses and gateways took about 13% less. |
| `group_commit_interval_ms=12`, `router_batch_interval_ms=2` and the parallel collector for gateways | 231 against 244 µs, and 16.7 against 17.9 for a key, with 11 and 3 ms more latency |

The last three ran beside their baseline on quarters of one machine, once, and the host withheld a fifth of the CPU time. Their differences are within the noise.

## The final comparison with PostgreSQL

Commit aa3b4929 and PostgreSQL 18, three pairs on 32 AMD EPYC vCPUs. **The two systems of a pair ran at the same time on separate halves,** which were swapped for the second pair, and shared the disk and the memory bus.
Six alternating runs would have taken half an hour. Only the batched workload had a window of 60 s. All six runs passed the history check.

```sh
options="--warm-up 40,4,12,8 --duration 35,60,22,22 --workloads single_payouts,batched_payouts,single_reads,bulk_lookups"
taskset -c 16-31 benchmarks/postgres/run postgres $options &
taskset -c 0-15 benchmarks/postgres/run payoutdb $options
```

| Operations for each CPU second | payoutdb | PostgreSQL | Ratio of each pair | **Median of those** | Ratio of the medians | Least acceptable |
|---|---|---|---|---|---|---|
| Single payouts | 2,786, 4,312, 2,715 | 2,452, 3,474, 3,234 | 1.14, 1.24, 0.84 | **1.14** | 0.86 | 1.5: missed |
| Batched payouts | 3,757, 5,895, 4,420 | 3,563, 5,931, 3,806 | 1.05, 0.99, 1.16 | **1.05** | 1.16 | 1.2: missed |
| Single reads | 15,993, 17,942, 13,832 | 8,817, 9,079, 8,569 | 1.81, 1.98, 1.61 | **1.81** | 1.81 | 2: missed |
| Bulk lookups | 66,347, 62,661, 51,002 | 65,526, 67,153, 55,412 | 1.01, 0.93, 0.92 | **0.93** | 0.96 | 1.2: missed |

The vCPUs waited for the host for 726, 49 and 3,039 s, so only the second pair had a quiet host, and the ratio of the medians compares different pairs. In the third, neither system held the offered rate of single payouts, PostgreSQL did not hold that of reads, and 7,500 of its batched payouts got no reply at an attempt.
**No change saved CPU time, so the differences from earlier comparisons are not gains.** They follow the host and the longer warm-up.

| The second pair | Total, µs | Followers | Primary | Routers, or the service | Gateways | Witnesses | Coordinators | JIT, of the total | p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| A single payout | 232 | 60 | 50 | 65 | 27 | 25 | 6 | 14 | 71 |
| In PostgreSQL | 288 | 108 | 116 | 64 | | | | 0 | 21 |
| A batched payout | 170 | 64 | 42 | 16 | 20 | 23 | 5 | 10 | 63 |
| In PostgreSQL | 169 | 71 | 83 | 15 | | | | 0 | 28 |
| A single read | 56 | 10 | 2 | 37 | 2 | 2 | 2 | 3 | 24 |
| In PostgreSQL | 110 | 50 | 0 | 60 | | | | 0 | 29 |
| A looked-up key | 16.0 | 7.2 | 0.6 | 6.3 | 0.7 | 0.7 | 0.6 | 0.4 | 26 |
| In PostgreSQL | 14.9 | 9.4 | 0.1 | 5.4 | | | | 0 | 8 |

## What stands in the way

No method has over 5% of the cluster's time. Beside a read workload, the 16 processes exchange about 1,000 messages a second that carry no request: 290 keepalives, 180 for the recorders' probes, 150 for status polls and 120 for heartbeats. With their timers they take about 0.35 cores, which is a fifth of a read's cost.
Each of those intervals sets a failure's detection time. Aligning the timers that do not yet share a wake-up would save under 1%, by my estimate, and was not built.
