# Read routing

When replicas lag, every read wants a primary. Refusing them all fails the users, and serving them all delays payouts.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who decides that an answer is fresh enough | The node, in the task that reads the row | The router, whose view is always old |
| Noticing a dead replica | The node acknowledges each message at once, and the router hedges after 20 ms plus two round trips | One timeout, which must exceed the longest deliberate wait |
| The primary's limit | A token bucket of loop time, in slices of 0.5 to 1 ms | A count of reads, whose cost varies a hundredfold |
| Shedding | The router forwards at most 1.25 times what the primary lately accepted | Shedding only at the primary, which still pays TLS and parsing |
| Merging tokens | One entry for each epoch, until a node has checked them | The greater (epoch, position), which hides a lost write |
| Reads against writes in a router | A queue of reads, of which each loop iteration starts a bounded amount | Refusing early: a refusal costs most of what an answer does |
| A failed write that was ever sent | `unknown` | `not_committed` after NOT_PRIMARY, which a duplicated message can make false |

The rejected options were reasoned about, not built.

## Measurements

`benchmarks/reads/run`, with each run on its own VM of 8 AMD EPYC vCPUs that holds the whole cluster, the proxy and the
generator. The VMs share hosts with other work. One VM's speed changes within a run, which shows in the last column: a
quiet one keeps the generator within 1 ms of its schedule at 5,000 reads/s. At 25,000 reads/s the 7 shared vCPUs are about
70% busy, so those latencies include the scheduler. Every run below passed the history check, on about a million reads in
a long run. Three more did not start: one lost a port to an outgoing connection, and two had a wrong argument.
Nodes peaked at 533 to 584 MiB, in runs that begin with a bulk load.

| Round | Code |
|---|---|
| 1 | Before the changes below. The primary was pinned from its start, and `storm-lookups` had 100,000 keys/s. |
| 2 | With the router's read queue, the longer wait for a probe, and the busy primary's longer slices |
| 3, 4 | With all the changes. In round 3, `unprotected` still had the router's queue. |
| 5, 6 | 7d546f0, which also paces bulk writes |

The six middle columns are the acknowledgement's p99 in ms, by phase. "Stalled" is the first 3 minutes of the stall, or
all of a 60 s one, and "resumed" the 10 s after it. "Unanswered" counts reads of the stall that were refused for good,
failed, or were never sent because 10,000 were in flight for each generator thread. "Primary" is its share of the reads
with a budget of 1 s or more at the end of the stall. "Recovery" is the seconds from the stall's end until the followers
are current, and until routing is normal.

| Case | Round | No reads | No lag | Stalled | 3 min behind | Resumed | Later | No lag: read p99, ms | Unanswered, % | Primary, % | Recovery, s | Generator's p99 delay, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| payday.protected | 1 | 37 | 40 | 38 | 40 | 103 |  | 5.9 | 0 | 52 | 4/3 | 0.8 |
| payday.protected | 2 | 37 | 41 | 41 | 38 | 139 | 38 | 5.9 | 0 | 52 | 4/4 | 0.5 |
| payday.protected | 2 ‡ | 37 | 53 | 62 | 39 | 213 | 38 | 12.9 | 0 | 52 | 4/3 | 0.6 |
| payday.protected | 3 | 45 | 41 | 40 | 55 | 158 | 58 | 4.4 | 0 | 52 | 5/4 | 1.8 |
| payday.protected | 5 | 36 | 41 | 39 | 41 | 229 | 38 | 4.8 | 0 | 52 | 4/4 | 0.6 |
| payday.protected | 6 | 37 | 36 | 39 | 39 | 241 | 39 | 2.7 | 0 | 52 | 4/4 | 0.5 |
| payday.protected | 6 | 36 | 49 | 41 | 73 | 144 | 38 | 12.9 | 0 | 52 | 4/4 | 2.3 |
| payday.unprotected | 1 | 37 | 52 | 49 | 38 | 98 |  | 12.5 | 0 | 100 | 4/3 | 0.4 |
| payday.unprotected | 5 | 36 | 41 | 39 | 38 | 160 | 39 | 3.8 | 0 | 100 | 4/4 | 0.4 |
| replays.protected | 1 | 41 | 54 | 49 |  | 51 |  |  |  |  |  | 0.7 |
| replays.protected | 4 | 41 | 52 | 50 |  | 185 | 44 |  |  |  | 3/1 | 1.6 |
| replays.protected | 6 | 39 | 64 | 49 |  | 127 | 45 |  |  |  | 2/1 | 1.0 |
| router-overload.protected | 4 | 42 | 72 |  |  |  |  | 1531.9 | 25.72 | 0 |  | 3.6 |
| router-overload.protected | 5 | 52 | 118 |  |  |  |  | 1744.9 | 44.29 | 0 |  | 10.8 |
| router-overload.protected | 5 † | 47 | 71 |  |  |  |  | 1597.4 | 30.30 | 0 |  | 4.3 |
| router-overload.unprotected | 4 | 40 | 279 |  |  |  |  | 1245.2 | 18.67 | 0 |  | 4.2 |
| router-overload.unprotected | 6 | 48 | 369 |  |  |  |  | 1531.9 | 33.50 | 0 |  | 10.4 |
| storm-lookups.limit-only | 2 | 40 | 136 | 518 |  | 524 | 528 | 610.3 | 34.85 | 1 | 3/1 | 208.9 |
| storm-lookups.limit-only | 3 | 37 | 61 | 103 |  | 276 | 179 | 266.2 | 16.54 | 39 | 2/2 | 11.9 |
| storm-lookups.limit-only | 6 | 168 | 389 | 185 |  | 293 | 348 | 880.6 | 18.67 | 33 | 3/2 | 31.2 |
| storm-lookups.protected | 1 | 2441 | 2851 | 5472 |  | 2785 |  | 38010.9 | 75.43 | 3 | 2/1 | 3571.7 |
| storm-lookups.protected | 3 | 44 | 68 | 79 |  | 117 | 61 | 149.5 | 0 | 57 | 2/2 | 4.6 |
| storm-lookups.protected | 6 | 100 | 100 | 52 |  | 87 | 57 | 315.4 | 0 | 55 | 2/2 | 1.9 |
| storm-lookups.unprotected * | 1 | 1360 | 1991 | 3736 |  | 4014 |  | 19791.9 | 36.05 | 55 | 7/7 | 21.4 |
| storm-lookups.unprotected | 2 | 40 | 50 | 1827 |  | 3244 | 105 | 41.5 | 0.01 | 60 | 7/6 | 2.3 |
| storm-lookups.unprotected | 3 | 38 | 53 | 1565 |  | 1040 | 82 | 100.4 | 0 | 59 | 3/4 | 3.2 |
| storm-lookups.unprotected | 6 | 36 | 54 | 1466 |  | 403 | 46 | 42.2 | 0 | 60 | 2/2 | 2.3 |
| storm-payday.limit-only * | 1 | 279 | 301 | 301 | 297 | 416 |  | 21.6 | 12.88 | 100 | 4/4 | 4.9 |
| storm-payday.limit-only | 2 | 36 | 48 | 78 | 77 | 216 | 57 | 16.2 | 0.27 | 100 | 4/4 | 7.4 |
| storm-payday.limit-only | 5 | 39 | 61 | 79 | 65 | 285 | 47 | 24.4 | 8.49 | 100 | 4/4 | 4.4 |
| storm-payday.protected * | 1 | 281 | 369 | 379 | 319 | 475 |  | 91.6 | 9.34 | 98 | 5/5 | 4.9 |
| storm-payday.protected | 2 | 131 | 65 | 103 | 90 | 395 | 77 | 39.4 | 0.10 | 52 | 5/5 | 24.4 |
| storm-payday.protected | 2 | 38 | 72 | 88 | 56 | 243 | 60 | 54.8 | 0.06 | 52 | 4/5 | 2.8 |
| storm-payday.protected * | 3 | 276 | 322 | 334 | 352 | 737 | 305 | 74.2 | 0 | 50 | 5/5 | 14.5 |
| storm-payday.protected | 5 | 42 | 77 | 68 | 55 | 401 | 73 | 69.1 | 0 | 52 | 5/5 | 2.7 |
| storm-payday.protected | 5 † | 42 | 92 | 112 | 73 | 287 | 75 | 112.6 | 0 | 52 | 5/6 | 4.7 |
| storm-payday.protected | 6 | 45 | 72 | 67 | 65 | 561 | 84 | 40.7 | 0 | 52 | 6/6 | 5.7 |
| storm-payday.protected | 6 | 38 | 54 | 55 | 54 | 367 | 50 | 20.7 | 0 | 52 | 4/4 | 4.1 |
| storm-payday.unprotected | 1 | 37 | 63 | 281 | 222 | 237 |  | 36.1 | 0.09 | 100 | 4/4 | 2.9 |
| storm-payday.unprotected | 3 | 42 | 56 | 241 | 94 | 379 | 69 | 22.3 | 0 | 100 | 5/5 | 7.6 |
| storm-payday.unprotected | 5 | 40 | 56 | 233 | 130 | 393 | 47 | 14.4 | 0 | 100 | 4/4 | 4.6 |
| storm-uniform.limit-only | 5 | 40 | 65 | 71 | 68 | 295 | 57 | 34.6 | 20.58 | 100 | 5/5 | 6.4 |
| storm-uniform.protected | 2 | 39 | 44 | 67 | 68 | 346 | 89 | 8.4 | 0 | 7 | 5/2 | 4.9 |
| storm-uniform.protected * | 3 | 50 | 117 | 191 | 195 | 260 | 109 | 161.8 | 0 | 8 | 6/3 | 36.1 |
| storm-uniform.protected | 5 | 39 | 109 | 142 | 86 | 283 | 91 | 82.9 | 0 | 8 | 5/3 | 7.6 |
| storm-uniform.protected | 6 | 45 | 88 | 171 | 122 | 635 | 104 | 77.8 | 0 | 8 | 7/3 | 21.5 |
| storm-uniform.unprotected | 5 | 40 | 76 | 247 | 103 | 399 | 71 | 36.9 | 0 | 100 | 4/4 | 1.5 |
| uniform.protected | 1 § | 47 | 80 | 47 | 61 | 93 |  | 2572.3 | 0 | 8 | 5/2 | 2.2 |
| uniform.protected | 3 | 43 | 44 | 55 | 40 | 94 | 41 | 6.6 | 0 | 8 | 4/2 | 0.7 |
| uniform.protected | 5 | 41 | 61 | 50 | 48 | 168 | 47 | 18.7 | 0 | 8 | 5/3 | 1.8 |
| uniform.protected | 6 | 47 | 44 | 47 | 52 | 159 | 50 | 7.4 | 0 | 8 | 5/3 | 1.9 |
| uniform.unprotected | 5 | 40 | 42 | 43 | 41 | 189 | 43 | 6.1 | 0 | 100 | 4/4 | 0.8 |

\* An unplanned failover moved the primary: in one run during the stall (`storm-lookups.unprotected`), and otherwise
during the preload. The new primary was not pinned, and in the west an acknowledgement takes 270 ms. No
preload of rounds 5 and 6 had one. † `ITERATION_COST` 48. ‡ `router_batch_interval_ms=0`. § Attaching a profiler paused the
router. The no-lag columns of `router-overload` are its overload. `replays` has no reads, and its baseline no replays.

What the table shows:

- At the target load, the primary could serve every read without any protection. The stream's gain there is headroom, and
  the tail: without it, the p99 of a read with a budget of 1 s or more was 74 to 77 ms during the stall, against 5 to 17.
- At five times the load, an unprotected primary still answers everything, but the acknowledgement's p99 during the stall
  is 233 to 281 ms. The limit alone makes that 71 to 79 ms, and leaves up to 21% of the reads unanswered. With the stream as
  well, all are answered.
- Under lookups that one core cannot serve, it is 1,466 to 1,827 ms without the limit, and 52 to 79 ms with all protections.
- The worst seconds are those in which four followers catch up at once. They are as bad without reads (`replays`).

### A primary's death

Milliseconds from the seal to the sign-off, each pair on one VM. The gap is a burst of 50,000 payouts.

| Round | No reads | 5,000 reads/s | Ratio | Reads refused during the burst |
|---|---|---|---|---|
| 1 | 2,343 | 3,444 | 1.47 | 4,195 of 20,185 |
| 2 | 2,211 | 2,822 | 1.28 | 13 of 20,200 |
| 3 | 2,059 | 2,770 | 1.35 | 0 of 9,934 |
| 4, `unprotected` | 1,724 | 2,643 | 1.53 | 0 of 9,920 |
| 5 | 1,756 | 2,080 | 1.18 | 0 of 15,116 |
| 6 | 2,343 | 2,814 | 1.20 | 0 of 15,122 |
| 6 | 1,001 | 1,310 | 1.31 | 0 of 9,994 |

The burst lasts 2 to 4 s, so the reads in flight at its end lower the report's "answered" share without any refusal. After
the death, 7,200 to 21,400 reads were refused with default settings, because no node could prove freshness or show its state.

## Changes

**The router's read queue.** Only the primary was protected. Round 1 saturated the router instead, whose loop then
handled thousands of reads between two steps of a write: acknowledgements took 2.2 s at the median, and 363,611 refusals
in 60 s left a quarter of the lookups answered. `ReadAdmission` now starts 32 single reads in each iteration. By itself
(`router-overload`), it lowers the acknowledgement's p99 from 279–369 to 72–118 ms. It answered 19,500 to 26,000 reads/s,
against 23,200 to 28,500 without it on other VMs, so it may cost a tenth of a saturated loop's throughput. A third of that
iteration size gave the same p99, so the rest is not the queue's.

**Throttling a lookup as a whole.** The throttle drew a random number for each key, so that almost no lookup of 100 keys
was answered in full, and each was retried. It now draws once a request, and the queue holds reads while 20,000 queries are
pending. Together (`storm-lookups.limit-only`, rounds 2 and 3), these raised the answered lookups from 131 to 345 a second,
about what half a core serves, and lowered the p99 from 518 to 103 ms. They were not measured separately.

**Waiting for a slow probe.** A burst of commits delays the witness rounds by hundreds of milliseconds. Followers gave up after 250 ms,
and sent unchanged rows to a primary that needed the same round, and that gave reads 1 ms between long slices of commits.
A follower now waits 1.5 s for its probe, and a busy primary gives reads an eighth of the time by which other work delayed
them. Together, these are the difference between rounds 1 and 2 of the table of deaths. The first version also waited that
long for a token from the future, which an existing test caught.

**No delay below 10 queries a millisecond.** Spacing a router's messages by 1 ms began at 2, and doubled the median of a
read at the target load: 1.8 ms against 0.6 to 1.3 on quiet VMs. The p99 was 5.9 ms twice, and is now 2.7 to 4.8 on such
VMs. Between the two rates a read costs more CPU: on different VMs, the router used 0.69 instead of 0.54 cores, and the two
followers 0.67 instead of 0.41. The first VM was the slower, so these overstate it.

**Duplicates in the change filter** are in [changed-key-stream.md](changed-key-stream.md).

## With enough cores

`storm-uniform.protected` at 0f4beb1, once, on 16 cores of an idle VM with 32. The other 16 ran the replays below.

| Phase | No reads | No lag | Stalled | 3 min behind | Resumed | Later |
|---|---|---|---|---|---|---|
| Acknowledgement p99, ms | 35.6 | 40.2 | 41.5 | 37.6 | 63.5 | 44.5 |
| Budget >= 1 s: p99, ms | | 12.4 | 11.2 | 9.9 | 58.9 | 16.0 |
| Of those reads, by the primary, % | | 0 | 3.1 | 7.5 | 0.5 | 0 |

All 25,000 reads a second were answered in every phase, and the followers were current 2 s after the stall. The ratios of 2.2 to
3.8 above were probably the saturated VM's, although the code has changed too.

## Replays

20 replays for each new payout raised the p99 from 39 to between 49 and 64 ms on the small VMs. On 8 cores of the idle VM, with
`bench load --shards 1 --duration 30 --baseline-for 25 --warm-up 30 --reads-per-shard 0 --replay-ratio 20`, two clusters at a time:

| New payouts' acknowledgement, ms | p50 | p99 |
|---|---|---|
| No replays, all 8 runs | 30.7–31.2 | 35.3–37.6 |
| Replays, before (45b9df9) | 33.8, 34.0, 34.3 | 41.7, 42.0, 42.0 |
| Rounds without records do not count toward the group commit (0f4beb1, kept) | 32.8, 33.0, 33.3 | 39.2, 39.7, 44.3 |
| The same, and `router_batch_interval_ms=0` | 31.9, 32.0 | 38.1, 38.7 |

The 3 ms at the median are three parts of 1 ms:

- A replay commits nothing, but needs a witness round to confirm the epoch. Those rounds restarted the group commit's interval,
  so every new record waited for it, twice. This is fixed. Freshness probes had the same effect.
- Replays make the router busy, so that it spaces its messages. That stays, because it bounds the messages that a storm sends
  to the primary, and the router cannot tell a replay from a new payout.
- The rest is presumably queueing on the loops. Pauses are not the cause: the primary collected for 1 to 2 ms every 1.5 s, and the
  router for 2 to 5 ms every 3 s.

`tools/simulate experiment replays` shows 1 ms at the median with and without the fix. It rounds to milliseconds, so it could not
decide the question. It does show that no replay holds up a new payout in the protocol.

## CPU time of a read

One shard of 200,000 accounts, two router loops, 20,000 single reads or 60,000 keys a second, and 15 s after a warm-up.
Three VMs ran the builds in different orders. Each cell is the router's and the nodes' microseconds.

| VM | Workload | Before | One follower's message is filled first | And the cache compares hashes first |
|---|---|---|---|---|
| A | Single read | 59.3, 46.2 | 57.6, 41.9 | 57.3, 43.0 |
| B | | 66.9, 53.5 | | 66.8, 47.4 |
| C | | 56.5, 42.8 | 54.6, 42.3 (after a failover) | 51.2, 37.5 |
| A | Key of a lookup | 15.3, 30.4 | 14.4, 28.9 | 14.0, 30.3 |
| B | | 17.8, 34.3 | | 15.9, 33.2 |
| C | | 15.1, 30.7 | 11.3, 27.3 (after a failover) | 12.9, 28.8 |

One of B's clusters did not start. The two changes together gain 0 to 9% of the router's time for a single read, and 8 to
15% for a key. The VMs drift by about as much, so the gain of each change by itself is not established. The profiles explain why more is not available here:

| Share of the process's samples | Single reads | Lookups |
|---|---|---|
| Router: `writev` of the reply, with loopback TCP and the client's wake-up | 31% | 3% |
| Router: `epoll`, `recv`, and sending to the nodes | 25% | 22% |
| Router: writing JSON | 5% | 22% |
| Router: parsing the nodes' replies | 3% | 9% |
| Router: cache lookups, before the change | 2% | 10% |
| Follower: RocksDB's `get` | 42 to 45%, in the mixed load | 69% |

A key costs two gets of about 10 µs, so one follower's loop serves at most about 35,000 keys a second. The comparison with
PostgreSQL offers 100,000 to two near followers. That very likely explains its p99 of 379 to 594 ms: at 60,000, the p99 was
31 to 86 ms on two VMs, and 193 to 217 ms on the slowest, where lookups had begun to spill to the followers 70 ms away.

Not built: skipping the claim when the payout is on the claim's shard. It would remove one of the two gets in a benchmark
of one shard, and help one key in 40 of a real deployment.

BoringSSL for the API showed no gain for established connections. In two alternating runs each, a key cost the router 9.7
and 9.5 µs with the JDK, and 12.5 and 9.1 µs with BoringSSL. Single reads cost 64 and 58 µs against 81 and 92, but the
medians (1.7 against 0.7 ms) show that only the JDK's runs had a loop busy enough to merge messages, so they do not compare.

## The first measurements, on an overloaded machine

All are from a 32-vCPU guest that was shared with other work, at the load average given. Above about 30, latencies mostly
measure the scheduler. Each figure is one window of 8 to 22 s, and not a median of repeats. Settings were switched in the
running cluster, and "plain" means without the change stream and the cache. Latencies are p50/p99 in ms. Shares at
750,000 accounts are in [changed-key-stream.md](changed-key-stream.md).

```sh
bin/payoutdb cluster up --dir D --shards 1 --router-loops 3 --pin node-0-0=29
bin/payoutdb bench load --dir D --accounts-per-shard 200000 --preload --duration 218 --stall-at 20 --stall-for 180
```

The pinned core was not reserved, so other processes ran on it too.

| 300 payouts/s, payday mix | Load | Reads/s answered | By the primary | Budget >= 1 s | Acknowledgement |
|---|---|---|---|---|---|
| No reads | 39 | | | | 37/52 |
| No lag | 63 | 5,011 of 5,014 | 0% | 19/647 | 75/709 |
| 180 s behind | 36 | 4,985 of 4,986 | 54% | 3.8/44 | 43/97 |
| First 5 s after the stall | 36 | 4,974 of 4,973 | 18% | 24/434 | 74/209 |
| Afterwards, no lag | 35 | 4,957 of 4,958 | 0% | 5.3/26 | 52/99 |
| No lag, 25,000 reads/s | 35 | 25,022 of 25,016 | 0% | 2.2/39 | 38/100 |
| 36 s behind, 25,000 reads/s | 30 | 25,113 of 25,098 | 32% | 3.7/38 | 42/91 |
| 20 s behind, no reads, 6,000 replays/s | 33 | | | | 45/102 |

No read was refused in these windows, and the checker found no wrong answer. Routing was normal 3 s after replication
resumed (6 and 10 s on two shards at load 110 to 160). The acknowledgement's p99 is 1.9 times that without reads, with or
without lag, so the primary's reads are not the cause. It was the shared machine.

At 25,000 reads/s the router used 2.2 cores and the replicas 1.4: about 145 microseconds a read, writes included. The
router's profile is mostly socket calls and HTTP, and the replica's is RocksDB's `get`. At these rates a message carries
about one query, so batching has little to share.

### Overload

The stream and the cache absorbed 25,000 reads/s, so the limit was tested without them, with
`--reads-per-shard 25000 --retry-at-once --connections 8192 --budgets-ms 0,100,1000,5000`.

| Plain fallback | Load | Reads/s answered | Retries/s | Acknowledgement |
|---|---|---|---|---|
| Share 30%, instant refusals | 40, 45 | 6,652; 6,703 | 20,450; 40,723 | 424/1,147; 291/647 |
| No limit, same run | 42, 42 | 27,669; 28,118 | 0 | 207/533; 91/627 |
| Share 50%, delayed refusals | 79, 85 | 17,844; 25,468 | 366; 0 | 473/1,286; 204/602 |
| No limit, same run | 80 | 28,296 | 0 | 360/1,114 |

The first limit was worse than none. It refused reads that the primary could have served, and the instant retries
saturated the router, behind which the writes queued. So overload refusals now wait 200 to 500 ms, and the share is 50%.
The two changes were not measured separately. The second run had 50,000 accounts and twice the machine load, and shows only
that the collapse is gone. None of these runs shows that the limit protects payouts, because one core serves these 25,000 reads/s.
`ReadOverloadTest` shows it holding its share on a virtual clock. A real test needs reserved cores and a higher rate.

The payout rate matched the offered rate in every window. The primary's resident memory stayed at 527 to 531 MiB, and the
router's live heap was about 85 MiB after an overload.

### A primary's death under reads

`bin/payoutdb bench failover --shards 1 --warm-up 15`, with a gap of 50,000 and a load average of about 60. Without reads,
the ledger was reconciled 3.9 s after the death. With 5,000 reads/s it took 4.3 s by the logs, but that run has no verdict:
the load generator never finished draining, also in a second run and in one overload run. The router then held no open
request, and the generator no operation, so the generator loses a callback.

## Defects found on the way

- The prover counted open `confirmEpoch` calls, but an overloaded commit log drops them. The count only grew, and at its
  limit stopped all proofs. It now counts probes since the last confirmation.
- A follower that was catching up gave reads 0.5 ms between much longer apply slices. Reads now get as long as the other
  work just took, up to 20 ms. The runs before and after were too noisy to show the gain.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### How a read is routed

A read goes to the first of these that can answer it:

1. **The router's cache**, if it has an answer from the last second that is provably fresh enough for this read.
2. **A follower.** All routers of a site prefer the same nearby follower, until it is 6 ms slower than another. The follower answers if its
   state is fresh enough, or if the row has not changed since its position.
   It waits up to 250 ms for missing records, or 1.5 s for a proof that the row is unchanged.
   If it does not acknowledge the request within 20 ms plus two round trips, the router also sends the read to another node, and
   avoids the slow one.
3. **The primary.** During a failover, the router holds the read for the next one, as long as it holds a write.
   Each event loop holds up to 10,000. In the new primary's first 5 s, a read that it refuses is tried again.
4. **A refusal**, with a `Retry-After` of 1 to 3 s.

`Served-By` names the node that gave the answer, also when the router reused it.

**Freshness is proven, not estimated.** A follower notes the time on its own monotonic clock, and asks the primary for
its commit position. The primary answers after two witnesses have confirmed its epoch, and only if the follower has the same history. Once the follower has applied
that position, it holds everything committed before the noted time. It normally asks 5 times a second. It asks once a second when idle,
and up to 50 times a second while reads wait. Clock rates may differ by 0.1%; clock values do not matter.
A forward jump of the wall clock ages every proof too, because a hypervisor may stop the monotonic clock while it pauses a machine.

**A lagging follower serves unchanged rows.** The primary's answer lists the hashes of the keys and accounts that changed
after the follower's position. That is the **change stream**. All other rows are current, for any token and any budget. A failover interrupts the stream until
the follower has applied the new epoch's start. It also stops when the follower holds a million hashes, which is about 500,000 payouts of lag.

### Overload

Three controls keep reads from delaying payouts. Each refuses with `overloaded`.

| Control | Protects | Rule |
|---|---|---|
| The router's queue | The router's writes | A loop starts 32 single reads at a time, and serves writes in between. A read that has not started after 1 s is refused. |
| The node's queue | Commits and replication | Reads run in short slices, and get at most half of a primary's time. The node refuses new ones while its queue is 250 ms long, or 40 ms in a lasting overload. The router then tries another node. |
| The router's throttle | The primary, from the cost of refusing | A router sends a primary at most 1.25 times the reads that the primary has lately accepted. The refusal is sent 200 to 500 ms late, to slow clients that retry at once. |

### Settings and metrics

Settings lists the timeout, the primary's read budget, and the switches of the cache and of the change stream.

Routers count `payoutdb_router_reads_answered_total` by `source`, `payoutdb_router_reads_refused_total` by `code`, and
`payoutdb_router_reads_hedged_total`. Nodes count `payoutdb_node_reads_total` by `result`.
