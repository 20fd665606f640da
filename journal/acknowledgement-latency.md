# Acknowledgement latency

## Problem

The goal is a p99 of 50 ms in the primaries' region. The floor is 24 ms: [two serial commits](claim-overlap.md), each with
a round trip to the third site. We had measured 171 ms [on separate machines](separate-machines.md), and 72 to 83 ms on a
hot shard. We suspected timers, the group commit, hops to the other region, and queueing behind reads.

## Each hop

A temporary patch on `71773fe` timed every step, for 30 s of `bench load`. The machine was shared, at a load average of
25. The first case is 2 shards with the target load of 300 payouts and 5,000 reads a second each. The second is one shard with
12,000 single payouts a second, in the best of three periods. Milliseconds, p50 / p99:

| Step | The target load | Hot shard |
|---|---|---|
| A record waits for the group commit | 1.2 / 3.3 | 1.8 / 5.8 |
| The primary's fsync, in parallel with the witnesses | 0.7 / 2.6 | 0.8 / 5.0 |
| The round trip to the east witness | 1.1 / 4.1 | 1.2 / 7.0 |
| The round trip to the central witness, of which 12 is the distance | 13.6 / 17.1 | 13.6 / 24.9 |
| Of that, the witness's fsync | 0.5 / 2.4 | 0.5 / 1.7 |
| One commit, at the primary | 15.2 / 19.2 | 16.5 / 32.6 |
| One commit, at the router | 16.0 / 22.4 | 17.9 / 45.7 |
| A single payout, at the router | 32.2 / 43.0 | 37.9 / 98.1 |
| A batch of 20, at the router | 34.0 / 47.3 | |
| All payouts, at the client, over the whole run | 34.0 / 47.6 | 43.3 / 141.3 |

The suspicions were wrong. No write waits for a timer other than the group commit's, none leaves the region, and a
primary gives reads slices of at most a few milliseconds. At the target load a commit is 4 ms above its floor, in four
parts of about 1 ms: the group commit, the fsync, the latency proxy, and the router's hop. A batch waits for the slowest
of its shards, twice, so its tail grows with their number.

**The hot shard's tail is the primary's collector.** It allocated 11.6 KB a payout, and promoted 9 MiB in each young
collection, which took 10 to 20 ms every 0.4 s. A full collection of 40 to 90 ms followed every 8.5 s. That is 1% of the
time, which is the p99. At the target load a young collection took 3 ms every 7 s. See [the state](shard-state.md).

## Attempts

**A shorter group commit (not kept).** `tools/simulate experiment claim-overlap` with the setting's default changed, in
virtual time, with 8 shards. Milliseconds, p50 / p99 for three seeds:

| `group_commit_interval_ms` | 3 | 2 | 1 | 0 |
|---|---|---|---|---|
| Acknowledgement | 33 / 47–50 | 32 / 46–49 | 31 / 45–47 | 30 / 44–46 |

1 ms gains 2 ms. By calculation it doubles a shard's rounds at the target load, and a witness's CPU time goes with
rounds, not with payouts. Two runs with real processes, at a load average of 40, showed only the machine's noise.

**A larger young generation for witnesses (not kept).** A batch passes up to eight witnesses, so we expected fewer pauses
to help. In one cluster of 4 shards with 3,000 payouts a second, over 110 s, the witness with the default 32 MiB paused
16 times for 2 to 6 ms. The two with 128 MiB paused 4 times for 8 to 68 ms. The machine's load average was 59.

**Sending to the farthest witness only every 25 ms (not built).** No commit waits for it, and it would save up to a third
of the witnesses' CPU time. But that witness is the standby's neighbour. If it lacks the last records when the primary
dies, the standby must read them from the third site, which adds 60 ms to the failover.

## CPU time outside the nodes

async-profiler on the hot shard. No process has a large item left that is the product's own code.

| Process | Where the time goes |
|---|---|
| Router | 38% system calls, of which 22% write the HTTP replies; 5% parsing JSON and 5% writing it; 2% collection. It allocates 10.6 KB a payout, and no one place has a tenth. |
| Witness | 22 to 29% the write and fsync, 11 to 14% sending replies, 17% receiving, and up to 18% compilation. Its own logic is 4%. |
| Gateway | 15% parsing receipts, 12% RocksDB's compression, 11% compilation, 9% writing submissions |
| Coordinator | 64% the optimizing compiler, in its second minute |

**Coordinators without the optimizing compiler (kept).** The two followers of one idle ensemble, in percent of a core:

| Seconds from the cluster's start | 30–90 | 90–210 | 210–330 | Resident memory |
|---|---|---|---|---|
| With | 9.5 | 5.8 | 3.8 | 173 MiB |
| Without | 4.9 | 4.5 | 4.1 | 136 MiB |

The memory stays saved. The CPU time does not: it lowers a short benchmark's figure by up to 11 µs a payout, and a
long-running cluster's by nothing.

## What remains

On one machine, two shards at the target load meet the goal. On separate machines the p99 was 214 ms, and
[their network alone](separate-machines.md#scaling) takes 38 ms at the median. The hot shard's full collections
have since been [nearly removed](cpu-per-payout.md#attempts).
