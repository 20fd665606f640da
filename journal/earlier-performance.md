# Earlier performance figures

This was the manual's page of figures before it was limited to those of 0.7.0's last builds. It has each figure's measurement up to commit f384d79d, with the goal of its time. **Several goals are missed,** and the tables mark them. [Benchmarks](../docs/benchmarks.md) explains the
commands and the default load, which is the peak load of one shard. The [journal](.) has the earlier runs.

Unless a section says otherwise, its runs used a development build of 0.4.0 with that build's default settings, TLS, fsync and site latency, and
passed the [history check](../docs/benchmarks.md). Releases before 0.4.0 had no write grants, and always ran in
[evidence-only mode](../docs/architecture.md).

| Hardware | Description |
|---|---|
| The idle machine | 32 AMD EPYC vCPUs, with nothing else running |
| The shared machine | The same type, with other work at a load average of 20 to 180. Its ratios and counts are reliable, and its latencies are not. |
| Separate machines | Up to 163 virtual machines in three sites, whose network adds 2 to 5 ms a hop. A standby's machine has 4 vCPUs. |

## Failover

Time from a primary's crash, with its disk lost, until its ledger is signed off and the bank has a receipt for a new payout. The standby has neither stored nor
applied the gap. The clock starts before the fault is injected.

```sh
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 10 --preload --accounts-per-shard 200000
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 8 --gap 500000 --reads-per-shard 500
```

A development build of 0.7.0 (commit f887a124) and release 0.6.1 ran alternately on the idle machine, three times each, with the same generator and UUIDs as keys.
The first command has the default load on 200,000 accounts, where a full shard has 750,000. The second has a new shard and a tenth of the reads.
The table has medians and ranges, and the [journal](tenfold-load-results.md) has each run.

| Measure | 0.7.0 | 0.6.1 | Goal |
|---|---|---|---|
| **A gap of 50,000** | **0.66 s** (0.64 to 0.69) | 1.10 s (1.02 to 1.18) | 0.55 s: missed |
| Its slowest write; its slowest read | 0.7 s; 1.5 s | 1.1 s; 2.5 s | |
| Its failed reads | None | 525 to 733 | None: met |
| **A gap of 500,000** | **2.23 s** (2.20 to 2.25) | 7.34 s (7.29 to 8.27) | 1.5 s: missed |
| Its slowest write; its slowest read | 2.2 s; 2.5 s | 8.9 s; refused after 2 s | |
| Its failed reads | None | 2,361 to 2,678 | None: met |
| Payouts a second in the preload | 29,200 (27,600 to 29,800) | 18,600 (18,500 to 20,200) | 50,000: missed |
| A node's peak memory | 872 MiB without mapped files | 509 MiB with them | 512 MiB: missed |

Every write was acknowledged. These are the phases of the median runs of 0.7.0:

| Phase, in ms from the death | Floor | A gap of 50,000 | 500,000 |
|---|---|---|---|
| Detected | 50 | 98 | 79 |
| Sealed | 150 | 280 | 205 |
| Gap copied | 150 | 281 | 747 |
| Gap applied, cross-checked, and sign-off appended | 210 | 474 | 1,997 |
| The bank has a new payout | 332 | 657 | 2,229 |

The floor is computed from the round trips alone. Each payout of the gap adds about 3 µs, mostly CPU time on the standby's event loop. Give a standby four free cores.
A standby [compiles that code](../docs/settings.md) between about 8 and 12 s after its start. An earlier failover applies a gap of 500,000 about 0.2 s more slowly.

These ran **once each** on a new shard, at the same commit. No request failed.

| Case | Options | Result | Goal |
|---|---|---|---|
| A silent death with a gap of 50,000 | No `--crash` | 1.71 s | 1.6 s: missed |
| A crash with a gap of 1,000,000 | `--gap 1000000` | 3.70 s and 927 MiB | 3 s: missed |

[The full deployment](#the-full-deployment) has the times of 0.4.0 on separate machines.

## The full deployment

40 shards carried a payday of 30 million payouts on 73 machines with 383 cores, through a primary's crash and the loss of the primaries' region. The bank took 60 requests of 5,000 payouts a second, in 200 ms each.
This is **one run** of a development build of 0.7.0 (commit 5a6493d0). The [journal](payday-at-full-size.md) has the layout, the command, each phase and where the time goes.

| Measure | Result | Goal |
|---|---|---|
| 30 million payouts at the bank | 304 s, as offered | 10 minutes: met |
| The peak | 120,000 payouts a second for 207 s, beside 199,000 reads, on 79 cores | For 60 s: met |
| Acknowledgement at the peak | p50 319 ms, p99 1.7 s | |
| Reads at the peak | p50 28 ms, p99 2.7 s. 0.6% got no answer. | |
| A crash with a gap of 532,000 | **5.5 s** | 1.5 s: missed |
| The region's loss, with gaps of 491,000 to 608,000 | 10.6 s for the median shard, and **27.6 s** for the last | 6 s: missed |
| Reads in the 15 s after that loss | **43% got no answer** | None fails: missed |

No payout failed, was left `uncertain` or `unresolved`, or reached the bank twice. The history check passed. It matched each ledger's entries against one of the 16 generators' histories, and the others by each payout's own ledger and by totals.

The payouts had no pay runs and one employer, and the shards started empty, which is easier than a deployment. The hosts withheld 14% of the processors' time, and a tunnel carried all traffic, which is harder.

## Against PostgreSQL

Operations for each CPU second of all server processes, on one shard with 750,000 accounts. **All four goals are missed.** PostgreSQL 18 has the same five
copies, behind a service that has the same API and groups single payouts. It has no witnesses, no global key claims and no check for repeated wages, and holds all its data in
memory. See [the method](../benchmarks/postgres/README.md).

These are the median and range of three alternating runs on the idle machine, with a development build of 0.7.0 (commit 1047ca1f) and UUIDs as keys. The machine's host had other load during
payoutdb's runs, most of all during the third. An earlier build (commit 563f1c72) ran beside PostgreSQL, each on 16 vCPUs, and the payouts' windows were 60 s, as for 0.6.1.

```sh
benchmarks/postgres/run postgres --warm-up 9,2,8,3 --duration 25,25,10,10 --workloads single_payouts,batched_payouts,single_reads,bulk_lookups
benchmarks/postgres/run payoutdb --warm-up 20,4,10,4 --duration 25,25,10,10 --workloads single_payouts,batched_payouts,single_reads,bulk_lookups
```

| Workload | payoutdb | PostgreSQL | Ratio | Goal | Ratio of the earlier build | Of 0.6.1 |
|---|---|---|---|---|---|---|
| 12,000 single payouts/s | 3,122 (2,648–3,310) | 3,253 (3,156–3,292) | 0.96 | 2 | 1.09 | 0.64 |
| The same in batches of 100 | 5,269 (4,242–5,928) | 5,612 (5,427–5,947) | 0.94 | 2 | 0.97 | 0.43 |
| The same in uneven pay runs | Not measured again | | | | 0.44 | |
| 30,000 single reads/s | 16,023 (13,681–19,528) | 9,865 (8,933–10,935) | 1.62 | 3 | 1.93 | 1.5 |
| 100,000 keys/s in bulk lookups | 58,194 (48,925–68,190) | 66,239 (63,105–71,447) | 0.88 | 2 | 0.85 | 0.34 |

- The first three rows are one hot shard. Its acknowledgements include 24 ms of round trips to another site.
- With the earlier build, a payout's p99 was 75 to 99 ms, against PostgreSQL's 28 to 506 ms. A single read's was 22 to 55 ms, against 13 to 28 ms.
- A payout in a pay run then cost over twice as much as one without, nearly all of it on the nodes.
- One router wrote all keys, and so remembered their shards.
- JIT compilation is 4 to 10% of payoutdb's time, and under 1% of PostgreSQL's.
- After the same death of a primary, PostgreSQL cannot list 50,500 to 51,200 acknowledged payouts.

The journal has [each run](front-end-cpu.md), and the rooflines and profiles of [reads](read-batching.md) and
[payouts](cpu-per-payout.md).

## Moves of the primary role

A *hold* is the longest time between two acknowledgements while the [role moves](../docs/primary-role.md), so it includes any rise of the normal latency.
Each figure is the worst of three runs on the idle machine at commit 72123da, with the three benchmarks side by side. Each had one shard at the default
load, without preloaded accounts. No payout failed.

| Measurement | Command after `bench`, with `--shards 1 --connections 1024` | Result | Goal |
|---|---|---|---|
| Acknowledgement p50 and p99 30 s after a primary's death, against before | `return` | 0.98x, 0.95x | 1.2x: met |
| Hold of the return to the preferred site | `return` | 200 ms | 300 ms: met |
| Hold of a switchover on SIGTERM | `rolling-restart`, under manual sign-off | 284 ms | 300 ms: met |
| Hold of an operator's switchover to east, and to west | `switchover` | 148 ms, 511 ms | |

In each rolling restart, no ledger waited for an operator, and 8 to 11 writes got no reply and succeeded on a retry. A router's restart held writes for up to 333 ms.

## Slow machines and partial partitions

[Partial failures](../docs/primary-role.md#slow-machines-and-partial-partitions) explains the reactions. 16 separate machines ran 3 shards at the default load, at commit b1355af. The shards started empty, which is easier
than full ones. Each fault lasted 11 s, on the machine with shard 0's primary and two replicas of other shards. The disk limit, the delay and the loss applied to
that whole machine. The CPU limit was SIGSTOP for 90 ms of every 100. All 463,396 payouts were acknowledged and paid once.

A shard has *recovered* when its median acknowledgement is again within 1.2 times that before the fault.

| Fault | Runs | Result, from the fault's start | Goal | Other shards' median; normally 38 to 43 ms |
|---|---|---|---|---|
| The disk does 40 operations a second | 5 | Recovered after 6.3 to 7.5 s in four runs. The fifth counts as 9.8 s, because the load generator stalled after the recovery. | 8 s: met in 4 of 5 runs | 40 to 42 ms |
| The network adds 300 ms | 5 | Recovered after 6.6 to 7.2 s | 8 s: met | 40 to 41 ms |
| A tenth of the CPU time | 5 | Recovered after 5.7 to 6.1 s | 8 s: met | 39 to 42 ms |
| 25% packet loss | 1 | Recovered after 6.7 s | | 43 ms |
| 5% packet loss | 1 | No move. The median stayed within 1.2x. | | 42 ms |
| Cut from all gateways: both ways, and each way | 3 | Paying again after 2.7 to 3.0 s | 4 s: met | 40 to 42 ms |
| Cut from all routers | 1 | Acknowledging and paying again after 1.0 s | 4 s: met | 42 ms |

Each move was a switchover within the site, and no other shard moved. With the third site's witness at 20 disk operations a second,
nothing moved, every shard's median rose to 158 ms, and the health assessment named the witness after 6.0 s.

The next table is from the shared machine, with a fifth of the default reads. *Named* means that the health assessment named the slow process.

| Fault | Arguments of `bench partial-failure` | Result | Goal |
|---|---|---|---|
| A slow disk, network or CPU while every follower is 50,000 behind; two runs each | `--shards 3 --gap 50000` | Recovered after 6.3 to 10.0 s, with exact ledgers | 10 s: at the limit |
| A cut from all gateways, with the same gap; two runs | The same | Paying again after 3.5 and 5.5 s | 10 s: met |
| A cut from one router: both ways, and each way | `--fault cut:primary:router-east`, and so on | Acknowledging again after 1.0 and 1.2 s. The third run is invalid: the machine was so overloaded that the generator fell 5.6 s behind. | 4 s |
| A cut only from one router to the primary; five runs with all the default reads, at commit f707679 and a load average of about 50 to 64 | `--fault cut-one-way:router-east:primary --rounds 5` | Paying again within 1.0 s. Acknowledging again within 1.0 s in four runs. The first counts as 11.8 s, because a write took over 0.75 s again at about the time of the switchover. No acknowledgement during a cut took 1 s. | 4 s: met in 4 of 5 runs |
| A slow witness, follower, router or coordinator; 14 faults | `--fault slow-process:witness-0-central`, and so on | No promotion. Named after 3.7 to 7.0 s. | 10 s |
| A follower has a tenth of its CPU time; five faults, three of them at 2,000 reads a second | `--fault slow-process:node-0-2` | Read p99 of 53 to 64 ms in four, and 216 ms in one, against 50 to 76 ms before | |
| All of east has a slow disk, or a tenth of its CPU time | `--fault slow-disk:east,slow-process:east` | No promotion. Named after 2.1 and 4.6 s. | An alarm |

These tables precede the load limits of a move. With them, at commit fc8e6a7, one slow disk and one slow network each led to a switchover after 6.3 s, on five new shards.

Five full shards ran at peak load for **an hour without a promotion**, on 21 separate machines at commit 5839e0c. The worst generator's acknowledgements had a p50 of 45 ms and a
p99 of 75 ms, and a shard used 1.5 cores.

A hot shard, and a site that is slow every other minute for 20 minutes, were tested only in the simulation. The hot shard causes no promotion,
and the slow site at most 4.

## Writes around failures

[Writes](../docs/writes.md) explains these cases. Each ran once with `--shards 4 --reads-per-shard 0` and no preloaded accounts, which is easier than the default load.
The first two ran on the idle machine at commit 8c62386. The others ran on the shared machine, at a load average of 60 to 100.

| Case | Command after `bench` | Result | Goal |
|---|---|---|---|
| Clients in east, primaries in west | `routing` | p50 206 ms, p99 216 ms | p50 215 ms: met |
| Clients in west, primaries in east | `load --remote-fraction 1 --duration 10` | p50 111 ms, p99 124 ms | p50 115 ms: met |
| The regions are cut apart | `routing --scenario regions_cut --remote-fraction 0.5` | Every payout was acknowledged at its first attempt, the slowest after 1.2 s. | 99%: met |
| One shard is down | `routing --scenario shard_down --payouts-per-shard 100` | At first, a batch with a payout for that shard waits up to 5.7 s. After 7 s, the other payouts have a p99 of 157 ms. | No delay after 5 s: narrowly missed |
| A router gets SIGTERM; three runs with one shard | `routing --scenario router_restart --payouts-per-shard 600 --batch-fraction 0` | No write failed or was repeated. | None fails: met |

`tools/simulate experiment remote-writes` runs the first two cases in virtual time. The worst of three runs has a p50 of 203 and 107 ms, or 274 and 178 ms
without delegated claims.

## Reads while replicas lag

*The table was measured on release 0.3.0 or earlier, before routers batched reads and primaries paced a catch-up.*

[`benchmarks/reads/run`](../docs/benchmarks.md) ran on virtual machines with 8 vCPUs. Each held a whole cluster of one
shard with 750,000 accounts. A *ratio* is the acknowledgement's p99 divided by that of the same run without reads, which is 36 to 47 ms. *Without protection* means
without the change stream, the router's cache and the read limits. The machines' speed varies, so the table lists each run. No answer was wrong.

| Case | Result | Without protection | Goal |
|---|---|---|---|
| No lag, budgets of 1 s or more | None served by a primary. p99 2.7, 4.8, 7.4, 12.9 and 18.7 ms. | The same | Under 5%: met. 5 ms: met in 2 of 5 runs |
| 3 minutes behind | None refused. Ratios 1.06, 1.12, 1.14, 1.19 and 2.03. | None refused; 1.04 and 1.05 | 99.9%: met. 1.2: met in 4 of 5 runs |
| The same, uniform mix | Followers answer 92% of the reads with a budget of 1 s or more | None | 85%: met |
| Five times the reads, a one-core primary, payday mix | None refused, and the payout rate unchanged. Ratios 1.5 to 1.6 over the first 3 minutes, and 1.3 to 1.5 after them. | 5.8 and 3.2 | Rates: met. 1.5: met at 3 minutes, and narrowly missed before |
| The same, uniform mix | None refused. Ratios 1.17 and 1.06 in one run on 16 cores†. On a VM, which this load saturates, 3.7 to 3.8 and 2.2 to 2.7. | 6.2 and 2.6 on a VM | Rates: met. 1.5: met with enough cores |
| 70,000 looked-up keys/s, which one core cannot serve | None refused; p99 52 and 79 ms | p99 1.5 to 1.8 s | |
| A saturated router | p99 72 and 118 ms | p99 279 and 369 ms | |
| The lag clears | Followers are current after 4 to 7 s, and routing is normal by then | The same | 5 s after that: met |
| A primary dies | Reconciliation takes 1.18, 1.20 and 1.31 times as long | 1.53 | 1.5: met |
| 20 replays for each new payout, on 8 cores† | p50 33 ms against 31. Ratios 1.09, 1.12 and 1.20. | | No slowdown: missed by 2 ms at the median |

In the 10 s in which all four followers catch up, the acknowledgement's p99 rises to 140–240 ms, and to 280–630 ms at five
times the reads, of which 66 to 99% are then answered on schedule. Routers peaked at 2.1 GiB.

† Pinned cores of the idle machine, whose other cores ran the other marked case. The replays are `bench load --shards 1
--duration 30 --baseline-for 25 --warm-up 30 --reads-per-shard 0 --replay-ratio 20`, without a bulk load or a stall. The [journal](read-routing.md) has the details.

On 0.4.0, only these cases ran, once each:

| Case | Result | Goal |
|---|---|---|
| [70,000 looked-up keys/s](read-batching.md#overload-controls) | None refused. The acknowledgement's p99 was 50 to 63 ms, against 46 ms without reads. | |
| Five times the reads, payday mix | None refused. That p99 was 73 ms at 3 minutes behind and 303 ms without lag, against 47 ms. The machine was saturated, and had one unexplained promotion. | 1.5: missed |
| [Followers catch up](catch-up-pacing.md#a-rate-that-follows-the-commit-time) from 3 minutes behind: `bench load --duration 225 --stall-at 10 --stall-for 180`, with 2 new shards on the idle machine, at commit 8c62386 | That p99 was 58 ms in the next 10 s and 66 ms in the worst second, against 52 ms before the stall. Routing was normal after 5 s. The largest reported lag was then 1 to 2 s, and stayed there for the remaining 30 s. | 1.5: met. Current after 5 s: not shown |

## Delivery of a backlog

[40 shards](#the-full-deployment) meet their goal. The rate should also be linear in the gateways. This is one run with **12 shards** on separate machines, at commit e9fdc60.
It filled paused outboxes with 7.4 million payouts, resumed them, and added a gateway with 4 cores about every 10 s. Nothing was written or read meanwhile.

| Gateways in the third site | 1 | 2 | 3 |
|---|---|---|---|
| Payouts in the median second | 137,000 | 228,000 | 288,000 |

Three gateways **miss** a linear rate by 30%, probably because of the [nodes' CPU time](gateway-selection.md#several-gateways). None of them exceeded 490 MiB.

On the idle machine, three shards deliver 90,300 payouts/s (89,400 to 104,800 in three runs), at commit 365102e. That is **slower than release 0.3.0,** which reached 108,600
(96,800 to 110,100) on another day and with one more round. A run's figure is the median of the last three rounds of
`bench drain --shards 3 --reads-per-shard 0 --backlog 300000 --rounds 4 --warm-up 1`. These runs ended before their history check.

## A gateway's death

The table counts the payouts that one death of the sending gateway left `uncertain` and unsent. The goal for a gateway alone is a median of 0, a mean
under 100, and at worst one request of 1,000. It is met at 12,000 payouts/s, and **missed during a backlog**. Of 39 million
acknowledged payouts, none reached the bank twice, and all others were paid without an operator.

| Load | What dies | Fault | Deaths | Median | Mean | Worst |
|---|---|---|---|---|---|---|
| 12,000 payouts/s | The gateway | SIGKILL | 86 | 0 | 42 | 635 |
| | | Power loss | 20 | 0 | 54 | 198 |
| A backlog, delivered at a median of 76,000/s | The gateway | SIGKILL | 86 | 1,000 | 581 | 1,000 |
| | | Power loss | 20 | 1,000 | 900 | 3,000 |
| 12,000 payouts/s | Its whole site | SIGKILL | 43 | 197 | 435 | 4,532 |
| | | Power loss | 10 | 144 | 145 | 466 |
| A backlog, delivered at a median of 54,000/s | Its whole site | SIGKILL | 43 | 0 | 1,349 | 6,000 |
| | | Power loss | 10 | 2,500 | 2,700 | 7,000 |

Each cluster had three shards on six virtual machines, with round trips of 12, 60 and 70 ms between the sites. The gateway had 4 cores.
It died about every 10 s, so its JVM was always cold, and its metrics showed that it was sending before each death. The steady load was
`bench load --payouts-per-shard 4000 --reads-per-shard 0 --batch-fraction 1`. Backlogs were built in paused outboxes, and checked by
their totals and the bank's count of duplicates. The [journal](write-grants.md#the-second-measurement) names the build.

Some conditions were easier than a deployment's. A shard had two nodes, there were no reads, and the bank was near and used no TLS. For a
site's loss, its gateway, witness and coordinator shared one machine. In 8 deaths of the last row, the backlog was almost drained.
[`bench gateway-death`](../docs/benchmarks.md) runs the SIGKILL cases on one machine.

## A slow or cut-off gateway

The table gives the time from a fault of the sending gateway until delivery is back at its rate. The goal is 4 s in the worst of five runs. Every run met it, but **most faults ran
only once**. No payout needed an operator.

| Fault | Separate machines: 12 shards, 12,000 payouts/s | Shared machine: 1 shard, 2,000 payouts/s |
|---|---|---|
| Cut from the primaries, in either direction | 2.0 s, also for both directions | 1.2 s |
| Cut from its recorder, one way | 2.0 s | No effect |
| 300 ms more on all that it sends | 4.0 s | 1.7 s |
| A tenth of its CPU time | 2.0 s | 1.6 s |
| 20% packet loss | | 2.2 s, the worst of five |
| Cut from the bank, in either direction | | 2.0 s. 200 payouts in flight were `uncertain` until the cut ended. |

Neither load had reads, and a cut from the bank in both directions was not measured. The figures of the separate machines and of the last row come from the bank's receipt count in each
half second, and include the delivery of the delayed payouts. The others are `delivery_normal_again_ms` of commands such as this one. The [journal](gateway-selection.md) has the series and the builds.

```sh
bin/payoutdb bench partial-failure --shards 1 --reads-per-shard 0 --payouts-per-shard 2000 --batch-fraction 1 \
    --fault-for 10 --rest-for 6 --warm-up 5 --fault slow-process:gateway-central --fault cut-one-way:primary:gateway-central
```

## Witness contents

By default, every witness gets whole records. The table compares that with [evidence-only mode](../docs/architecture.md), for a region's loss with a gap of 50,000.
Each figure is the median and range of three runs on the idle machine. Two conditions are easier than the default load: a tenth of the reads, and no preloaded accounts.

```sh
bin/payoutdb bench load --shards 2 --warm-up 15 --duration 15 --reads-per-shard 500
bin/payoutdb bench failover --region --shards 1 --gap 50000 --warm-up 8 --reads-per-shard 500
```

| Witnesses in other sites get | Build | Failure timeout | Death to paying again | Entries left `unresolved` |
|---|---|---|---|---|
| Whole records | 7c0af03 | 1,400 ms | 2.80 s (2.75 to 2.80) | 0 |
| Evidence only: `--setting remote_bodies_enabled=false` | 5d78b45 | 1,150 ms | 2.95 s (2.80 to 3.04) | 9 to 1,088 |

Evidence-only mode must be no slower than release 0.3.0, which took 3.13 s (3.07 to 3.15) in alternating runs. It meets that goal only through its shorter failure timeout.

In `bench load` at 7c0af03, whole records [added no measurable latency](witness-contents.md#measurements): an acknowledgement took 33.5 ms at the median, as in 0.3.0.
The commit interval has since been raised from 3 to 8 ms, which adds about 5 ms by calculation.

## Witness capacity

While a region is down, each witness keeps every new payout of its shards. In the worst case, each payout has four commits of its own: its claim, record, batch and
outcome. With generated records of assumed sizes and a body of 130 bytes, that is 644 bytes of journal, so **100 million payouts need 65 GB** on each
witness of one group. Each further 100 bytes of body adds 10 GB.

The largest journal tested has 12 GB: 18.6 million such payouts of 40 shards. It takes 60 MiB of heap, and opens in 1.4 s, or in 47 s if
`journal.index` is lost. That is one run of the journal alone, on a busy machine and without dropping the page cache:

```sh
tools/simulate --count 1 && mvn -q -pl storage -am test-compile
java -Xmx256m -cp "storage/target/test-classes:$(cat simulation/target/class-path)" \
    dev.payoutdb.storage.log.WitnessCapacityExperiment /tmp/capacity 40 12000000000
```

## The state and a large shard

`bench state --payouts 1600000 --lookups 100000` measures one follower's state, with 750,000 accounts and no cluster. These are three runs on the idle machine, at commit 72123da:

| Measure | Result |
|---|---|
| CPU time of a payout, with its log and compaction | 22 to 25 µs, of which 5.4 to 6.3 µs are on the event loop |
| Applying a gap of 50,000 paid payouts | 243 to 271 ms at the median of five, and 355 ms at worst. The goal of 200 ms is missed. |
| Reading a key's claim and payout | 5.6 to 6.7 µs for the newest 750,000, and 25 to 31 µs if they are not in the [row cache](../docs/deployment.md) |
| Finding that a key is absent | 5.0 to 6.7 µs |

A shard of [100 million payouts](../docs/benchmarks.md) and one of 750,000 ran at the same time on the shared machine, at a load average of
55 to 110. Each figure is one run. The goals are at most 1.5 times the small shard's figure, and a restart in 10 s. Only the median read of an old key misses them.

| Measure | 750,000 payouts | 100 million |
|---|---|---|
| The five nodes' CPU time at the default load | 0.78 cores | 0.88 cores |
| The same for a batched payout, at 6,000 a second for 45 s | 264 µs | 263 µs |
| Read p99 at the default load | 51 ms | 55 ms |
| Reads of random old keys, 300 a second: p50, p99 | 2.4, 22 ms | 4.4, 23 ms |
| Death to paying again with a gap of 50,000: a crash, a silent death | 1.77, 1.91 s | 1.61, 1.87 s |
| A killed node, from its launch until it listens, with no file cached | 3.1 s | 4.1 s |
| A new standby under the default load | | 85 s. It copied 17.5 GB from its own site at 230 MB/s, in one attempt. |

Several conditions were easier than production's. The five nodes shared one copy of the tables, and therefore one page cache. That cache was emptied whenever it
passed 512 MiB, but the virtual disk's host may have a cache of its own. Each key began with the name of its pay run, and random UUIDs [cost more](row-cache.md#layouts-and-engines).

A node's memory has a goal of 512 MiB. These peaks were sampled every 50 ms on the shared machine, and exclude the page cache. Payouts of 8 KiB were not measured.

| Case | Peak |
|---|---|
| A bulk load and a failover: `bench failover --shards 1 --preload --reads-per-shard 1000` | 463 MiB. The whole resident size peaked at 507 MiB. |
| A gap of 500,000, with a heap 16 MiB below the default | 442 MiB |
| The large shard, with that smaller heap | 469 MiB |

## Background verification

The cost of [verifying the stores](../docs/disks.md) was measured with `bench load --shards 1 --warm-up 12 --duration 20 --setting S`, in three alternating runs on the idle
machine. The second row verifies continuously at 4 MiB/s, which is the most that the default rate can cost. The stores were small and the journals cached, which is easier than a full disk.

| `S` | CPU seconds of all processes: median (range) | Acknowledgement p99 in ms |
|---|---|---|
| `verification_bytes_per_second=1024`, almost off | 57.9 (54.1 to 59.0) | 40.4 (38.7 to 42.2) |
| `verification_interval_ms=100` | 56.2 (54.8 to 57.7) | 40.4 (37.9 to 41.0) |

No cost is visible. Runs differ by up to 9%, so a cost of a few percent could be hidden.

## Backups

`benchmarks/backup-cost --warm-up 45` alternates 20 s without a backup and one whole backup, under one continuous load. It has 2 shards, each with 750,000
accounts, 300 payouts/s and 5,000 reads/s. One router event loop serves the load and the backup. This is one run of commit 8c62386 on the idle machine, which also ran the backup command.

| Pair | Acknowledgement p50 without, and with a backup | p99 without, and with | The backup's duration |
|---|---|---|---|
| 1 | 40.2 ms, 41.2 ms | 51.2 ms, 51.7 ms | 62 s |
| 2 | 40.2 ms, 41.0 ms | 49.7 ms, 50.4 ms | 64 s |
| 3 | 40.2 ms, 40.2 ms | 50.9 ms, 49.9 ms | 66 s |

A backup raises the p50 and the p99 by at most 2.5%, which meets the goal of under 10%. The p99.9 rises by 15 to 21%, to at most 66 ms.
The [journal](restores.md#the-cost-of-a-backup) has the earlier runs.

A backup of 690,895 payouts has 76 MB, and restoring it to 10 nodes took 10.9 s.

## Pay runs

`benchmarks/pay-runs/run --shards 2 --rows 100 1000000 2000000`, one run of each size, with the largest on a machine of its own, before the cluster compared files. Each
8-core AMD EPYC virtual machine ran the whole local cluster and the client. There was no other load. [The full deployment](#the-full-deployment) has the sum on 40 shards.

| Step | 100 rows | 1 million | 2 million |
|---|---|---|---|
| `pay --dry-run` | 0.8 s | 6.2 s | 11 s |
| `pay` until its first payout, with the manifest | 2.1 s | 15 s | 29 s |
| `pay` from there to its end | 0.2 s | 56 s | 114 s |
| `pay` refuses a file with rewritten IDs | 1.6 s | 15 s | 23 s |
| A run's sum: median and worst of 50 | 22 and 30 ms | 20 and 69 ms | 30 and 65 ms |
| One reader takes the run from the change feed | 59 ms | 33 s, or 30,000 payouts/s | 71 s |
| Returns show on their payouts: 1, 10,000 and 10,000 | 5.3 s | 8.6 s | 3.1 s |
| List those | 25 ms | 0.75 s | 0.88 s |
| Reissue those | 0.11 s | 1.2 s | 2.2 s |
| Cancel one payout: median of 20 | 78 ms | 65 ms | not measured |
| Cancel the run | 89 ms | 40 s | not measured |

The same benchmark ran these steps once on the shared machine, at a load average of about 50. The 100 rows followed 2 million others.

| Step | 100 rows | 1 million |
|---|---|---|
| `pay` again | 2.1 s | 53 s |
| `audit --since --assume-ordered-log` | 8.2 s, before [a fix of its search](time-ranges.md) | 37 s |
| `export --since` | 1.3 s | 17 s |
| `export --state declined`, with 10,000 matches | 1.9 s | 1.6 s |

The comparison of files was timed against release 0.6.1 on one shard, with the outbox paused. Each release had 2 cores of a machine at a load average of 150 to 300, so only the ratios mean much.

| `pay` | 0.6.1 | 0.7.0 | Ratio | Ratio of CPU time |
|---|---|---|---|---|
| 10 rows, median of 3 | 4.9 s | 3.9 s | 0.80 | |
| The same again | 4.5 s | 3.4 s | 0.75 | |
| 2 million rows, once | 663 s | 846 s | 1.28 | 1.21 |
| The same again | 361 s | 378 s | 1.04 | 1.02 |

A cancelled run stops at its first commit. The rest of that time updates its rows. A return mostly waits for the next read of the bank's log.

## Tools

*Measured on release 0.3.0 or earlier, and not again on 0.4.0.*

A local cluster and the client on the shared machine: two shards on 10 cores, unless a mark says otherwise. Command times are
wall times of `bin/payoutdb`, with 1.3 s for its start. They are medians of three runs where a range is given, and otherwise single runs.

| Command | Small input | Large input |
|---|---|---|
| `status`, `payout KEY` | 1.3 s, 1.4 s | |
| `pay --dry-run` | 8 rows: 0.9 s | 1 million rows: 6.3 s (5.2 to 8.2) |
| `pay` | 8 rows: 2.1 s | 1 million rows†: 22.8 s (21.3 to 26.4). 6 million†, four runs with `-Xmx256m`: 165 to 221 s, in 480 MiB |
| `pay` again, to recover unresolved rows | | 1.9 million\*: 144 s |
| `audit` | 8 payouts: 1.9 s | 30 million†: 257 s in 1.2 GB, at a load of 26. With `-Xmx256m`: 304 s in 445 MiB, at a load of 39 |
| `ledger show` | empty: 1.4 s | 2 million entries\*: 2.1 s |
| `ledger export` | empty: 1.8 s | 200,000 entries: 3.6 s (3.1 to 4.0). 2 million\*: 48 s |
| The same with a filter that matches 100,000 of 2 million\* | | `unresolved`: 4.6 s (4.3 to 4.7) |
| `uncertain list`, `export`, `resolve` | none: 1.2 s for `list` | 100,000\*: 2.1 s, 6.1 s, 13 s |
| `actions` | none: 1.6 s | 100,000\*: 1.7 s (1.7 to 1.9) |
| `failover --all`, `switchover --all` | 2.6 s for `switchover` | Gaps of 200,000 in all: 7.6 s for `failover` |

The audit's goal is 30 million payouts in 5 minutes: met with default options, and missed by 4 s in the other run. The provider's
log sets its time, because it has one cursor. `pay` sends at the rate of this cluster: 47,000 to 55,000 rows/s, alternately with 33,000 to
51,000 for `bench load --preload`. It was not run against separate machines, which take more.

| Operation | HTTP | SDK |
|---|---|---|
| Submit 1 payout; 10,000 | 33 ms; 0.46 s | 38 ms; 0.85 s |
| Read 1 payout; 10,000 | 18 ms; 0.19 s | 6 ms with a session token; 0.17 s |
| List 10,000 payouts of an account | 0.14 s | 0.14 s |
| List 100 ledger entries; 10,000 | 17 ms; 0.20 s | |
| Export 200,000 ledger entries | 1.9 s | 1.8 s |

These are medians of 21 small or at least 3 large requests.

| Console, in headless Chromium | 200,000 entries | 2 million entries\* |
|---|---|---|
| Open the incident, until its first rows show | 0.1 s | 0.2 s; 3.1 s during the cross-check |
| Search by key; by account | 0.2 s; 0.2 s | 0.6 s; 0.4 s |
| Sign off | | 1.0 s |
| Show the 100,000 unresolved entries; export them | | 0.1 s; 2.2 s |
| Export all as CSV; as JSON Lines | 1.9 s; 2.3 s | 72 s; 55 s |
| Open a log of 100,000 actions | | 0.3 s |

\* After the loss of east, so that every page needs a round trip of 60 ms to a witness. On 22 shared cores, with a node heap of
3 GiB and a failure timeout of 5 s.

† Four shards on 22 shared cores, with a failure timeout of 5 s.
