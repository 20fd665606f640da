# The rate of replication

## A catch-up slows the commits

When 160 followers caught up from 3 minutes behind, the acknowledgement's p99 rose to 830 ms. Each fetched 2 MiB at a time, as fast as it could. A
primary reads, compresses and encrypts that on its event loop, and shares its machine with two other shards' followers that apply at full speed.

### A fixed rate

The first design gave each follower twice the log's growth plus 30,000 records a second, which finishes in 5 s. Two deployments ran side by side on
separate machines, one with the limit and one without: 3 shards, 4 vCPUs for three nodes, 100,000 accounts, 300 payouts and 5,000 reads a second on each shard, and a stall of
180 s. Each had two generators, and ran once.

| | p99 before, median of 20 s | p99 of the worst second | Ratio | Followers current after |
|---|---|---|---|---|
| No limit | 50, 51 ms | 188, 176 ms | 3.7, 3.4 | 4 s |
| 30,000 records a second | 63, 69 ms | 177, 182 ms | 2.8, 2.7 | 6 s |

The goal is 1.5. We had guessed that the size of a reply was the problem, but smaller replies hardly helped: those machines could not apply much faster
than the limit anyway. No fixed rate suits both them and an idle large machine. That design is commit `e710a4f2`.

### A rate that follows the commit time

The primary times one commit at a time. The rate starts at 3,000 records a second. Every 200 ms it rises by a quarter, or falls to 60% if commits took
10% and 1 ms longer than before the catch-up. By arithmetic, 3 minutes then take about 4 s where nothing slows, and about 35 s at the minimum. A shard without new payouts, and a
follower under a second behind, have no limit. Witnesses hold the records meanwhile, so a slower catch-up risks no data.

`CatchUpRateTest` and `ReplicationRateTest` check the control loop.

One run of `bench load --duration 225 --stall-at 10 --stall-for 180` measured it at commit 8c62386, with 2 shards and no preloaded accounts. The machine had 32 idle vCPUs and 1.2 s of vCPU wait.
That is easier than the machines above, and there was no run without the limit, so it does not show how much the limit helps.

| Second after the stall | 1 | 2 | 3 | 4 | 5 | 6 to 35 |
|---|---|---|---|---|---|---|
| Acknowledgement p99 in ms; 52 before the stall | 51 | 58 | 61 | 66 | 52 | 45 to 53 |
| Largest reported lag in s, rounded down; 0 before the stall | 180 | 181 | 182 | 55 | 1 | 1 |

**The reported lag did not return to under 1 s,** so the benchmark printed no `seconds_until_current`. Routing was normal after 5 s. The probable cause is the measure: a follower
without reads proves its freshness only once a second, so it reports up to 1 s plus a round trip even when it is current. The run did not record positions, which would confirm that.

## A slow link stalls the followers

At 15,000 bytes a second, followers applied 6,600 positions in 40 s, and then stalled for 100 s at a time. The proxy was suspected, but the cause was the
fetcher. After 1.5 s without a reply it fetched again, and the primary queued another copy behind the one that was still arriving. Halving the size at each
timeout did not stop the queue from growing.

Now a timeout sends a probe, which asks for no chunks. Replies share one connection, so if the probe's arrives first, the earlier one is lost. Fetches
also shrink until a reply takes about 750 ms. With the same limit, all four followers advanced in each of 15 intervals of 5 s: by about 290 positions
a second in west, where the stream is compressed, and 100 in east.

## A delay after a region's loss

After a region's loss, each shard's last follower caught up as soon as its primary was active. That takes as much CPU time as the recovery, on a machine whose own standbys were still recovering or working off their held writes.
The pacing does not see that: the commits are timed on another machine, and twice the growth of a log that takes a backlog is nearly full speed. The follower also became the standby, and ran its warm-up.

| Option | Verdict |
|---|---|
| A lower priority for the follower's threads | An unprivileged process cannot raise it again. |
| Ask the witnesses whether other shards are recovering | Not built. A witness knows only its group, and not the machines. |
| **Wait for `catch_up_delay_ms` once the role has moved into the follower's site** (`CatchUpDelay`) | Chosen. It applies only to a lag of over 200,000 positions. After a single crash, the followers in the old site catch up as before. |

Six shards lost their region four times on the same machines, alternately with and without the delay. Each had a gap of about 510,000, 3,000 payouts and 4,200 reads a second, and a quarter of the payouts were in pay runs.
Each west machine had two standbys and two followers on 6 cores. These runs had no history check.

| Seconds from the loss | 10 s | None | 10 s | None |
|---|---|---|---|---|
| The last sign-off | 9.0 | 7.3 | 8.5 | 7.2 |
| The last shard pays | Not measured | 10.4 | 9.8 | 9.8 |
| The home shard, from its sign-off to paying | Not measured | 4.1 | 1.8 | 2.9 |
| **The bank has the backlog** | **14** | 18 | **13** | 16 |
| Cores of a follower in the first 10 s | | 0.59 | 0.15 | 0.59 |
| Primaries answer under a fifth of the reads | | 21 | 29 | 20 |
| Reads of the first 15 s without an answer | | 14% | 19% | 8% |

**The sign-offs did not gain.** The first run was limited by its copies, and in the third the hypervisor withheld 32% of the slowest machine and 25% of a generator's. With six shards the promotions are also close together,
so that few catch-ups overlap a recovery. The backlog was paid 3 to 4 s earlier, and the primaries served the reads 8 s longer, at a median of 13 ms instead of 11. Paying comes first, so the delay is on.
In the first run, one generator started 16 s late, which made the gaps 5% smaller and lost its figures.
