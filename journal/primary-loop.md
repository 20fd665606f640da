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

## What stands in the way

No method has over 5% of the cluster's time. Beside a read workload, the 16 processes exchange about 1,000 messages a second that carry no request: 290 keepalives, 180 for the recorders' probes, 150 for status polls and 120 for heartbeats. With their timers they take about 0.35 cores, which is a fifth of a read's cost.
Each of those intervals sets a failure's detection time. Aligning the timers that do not yet share a wake-up would save under 1%, by my estimate, and was not built.
