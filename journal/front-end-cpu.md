# The CPU time around the state machine

## Problem

Against PostgreSQL, payoutdb did [1.09, 0.97, 1.93 and 0.85 times](tenfold-load-results.md#the-final-comparison-with-postgresql) the work for each CPU second, where 1.5, 1.2, 2 and 1.2 are the least acceptable. One gateway sent at most 98,000 payouts a second, and scanned 32,000.
**The gateway now holds 120,000 of both. All four ratios are still missed.**

## The comparison

Commit 1047ca1f and PostgreSQL 18, alternately, three times each, on 32 vCPUs with no other work. All six runs passed the history check.

```sh
benchmarks/postgres/run postgres --warm-up 9,2,8,3 --duration 25,25,10,10 --workloads single_payouts,batched_payouts,single_reads,bulk_lookups
benchmarks/postgres/run payoutdb --warm-up 20,4,10,4 --duration 25,25,10,10 --workloads single_payouts,batched_payouts,single_reads,bulk_lookups
```

| Operations for each CPU second | payoutdb | PostgreSQL | Ratio of the medians | Of the first pair | Least acceptable |
|---|---|---|---|---|---|
| Single payouts | 3,122, 3,310, 2,648 | 3,253, 3,292, 3,156 | **0.96** | 0.96 | 1.5 |
| Batched payouts | 5,928, 5,269, 4,242 | 5,612, 5,947, 5,427 | **0.94** | 1.06 | 1.2 |
| Single reads | 19,528, 16,023, 13,681 | 10,935, 9,865, 8,933 | **1.62** | 1.79 | 2 |
| Bulk lookups | 68,190, 58,194, 48,925 | 63,105, 71,447, 66,239 | **0.88** | 1.08 | 1.2 |

These show no gain over the earlier comparison, and three are lower. Two things differ from it:

- The vCPUs waited for the host for 40, 29 and 256 s in payoutdb's runs, and for 8, 1 and 7 s in PostgreSQL's. From the first run to the third, the idle coordinators' time rose by 22 to 54%.
- The windows were under half as long. For single payouts the primary took 84 to 99 µs and the gateways 45 to 51, against 52 and 23 in a run whose window began later. I presume that the window includes the one-time check of the preload against the bank's log. That was not verified.

| CPU µs in the first run | Total | Followers | Primary | Routers | Gateways | Witnesses | Coordinators | JIT, of the total |
|---|---|---|---|---|---|---|---|---|
| A single payout | 320 | 78 | 86 | 69 | 48 | 34 | 7 | 30 |
| A batched payout | 169 | 62 | 41 | 16 | 23 | 22 | 5 | 14 |
| A single read | 51 | 10 | 2 | 33 | 2 | 2 | 2 | 3 |
| A looked-up key | 14.7 | 6.8 | 0.5 | 5.4 | 0.7 | 0.6 | 0.6 | 1.4 |

## Each change by itself

Whole clusters differ by about 15% between runs, which hides most of these. So each figure is of the thread or the method that changed, from one run each.

| Change | Before | After |
|---|---|---|
| [Plain receipts](plain-json.md): the gateways' workers, µs a payout | 9.4 | 3.3 |
| [A template for payouts](plain-json.md): share of a router under lookups | 28% | 18% |
| [Batches and a leaf locator](batched-lookups.md): µs a row, outside a cluster | 5.0 | 2.3 |
| The replies of a loop iteration leave together: the router's loops, µs a single read | 42.5, with a profiler | 41.0, which is within the noise |
| Less inlining: a witness's C2, µs a payout, beside another witness of the same cluster | 9.4 | 5.0, with an equal loop |
| The same for the gateways | 13.7 | 5.7 |
| A scan's page grows past unwritten deletions: the search for the oldest pending payout | 17% of a primary at the peak of a payday | Under 10 reads of the store for 4,000 deletions. Not run at that size again. |

## What gained nothing, or was not kept

| Attempt | Result |
|---|---|
| Witnesses without C2 | Their loops took 23 µs instead of 12 to 15. |
| No inlining of Protobuf's methods | No difference between two pairs of followers. |
| `router_batch_interval_ms=2` | 43.0 µs against 42.5 for a single read, and 6 ms more latency. |
| `group_commit_interval_ms=16` | The witnesses took 23 µs instead of 30 for a single payout, and the median acknowledgement rose from 59 to 78 ms. That trades latency, at any load, so no adaptive interval was built. |
| No compression for current followers | Compression is 3 µs a payout. By calculation, the extra traffic between regions would cost about a hundred times as much as that CPU time. Compressing once for both remote followers would save 1.5 µs, and was not built. |
| Fewer appends to the farthest witness | Not built. I estimate 4 µs, for a longer tail whenever a near witness stalls. |

## One gateway at the peak

`benchmarks/gateway/run` with 120,000 payouts a second and the scan, on 8 vCPUs that also held the bank and the model primaries. One run each, in thousands a second from 15 s on:

| Version | `max_in_flight_payouts` | Sent | Scanned | Backlog at the end |
|---|---|---|---|---|
| With the [read-ahead](log-read-ahead.md) alone | 32,000 | 69 to 83 | 67 to 134 | 1,790,000 |
| The same | 48,000 | 85 to 97 | 71 to 124 | 999,000 |
| Also plain receipts, encoding off the loop, and twice the young generation | 32,000 | 88 to 112 | 89 to 165 | 970,000 |
| The same | **48,000** | **113 to 130** | **98 to 174, with a mean of 141** | **9,500** |

The later runs' model also stopped compressing reports, which the real transport never did. A cold gateway abandoned 15,000 payouts in its first 5 s, and pulled them again. No key arrived twice.

A request takes 246 to 298 ms, of which the bank states 200, so the peak has up to 36,000 payouts in flight. **The default is therefore now 48,000.** A bank that hangs during a backlog can leave that many uncertain.
The alternative was a second gateway at 32,000, which exposes 64,000.

## What stands in the way

- **Idle work.** Probes, polls and keepalives of the 16 processes take about 0.3 cores, which is 25 µs of a payout and 2.5 of a key. A wake-up takes about 140 µs, whatever it does. Forty shards share most of those processes, and the comparison has one.
- **The kernel.** A single request's router spends 24 to 47% in writing the reply, and about 20% in waking and receiving. PostgreSQL's service takes 64 to 67 µs for a single payout, as the router does. With that, 1.5 leaves about 140 µs for five nodes, three witnesses and the gateways, which take 180 or more.
- **Cache misses.** One costs 0.35 to 0.8 µs here, and a looked-up row still has five.

An overload run with 60,000 offered payouts a second did not end within its limit of 110 s, so it has no verdict.
Two further runs offered 20,000 a second for 15 s to a cold cluster that shared 5 vCPUs with its generator, on a machine with a load average of 78 to 154. No follower was promoted, every payout was acknowledged in the end, and both passed the history check.
But only 350 and 30 payouts a second were acknowledged during the overload, while the clients retried. Whether the starved generator or the routers' shedding caused that was not found.
