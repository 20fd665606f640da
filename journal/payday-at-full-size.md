# A payday at full size

## The question

One machine cannot show whether 40 shards, with their shared witnesses, gateways and routers, carry 30 million payouts in 10 minutes, with 120,000 a second for 60 s and 200,000 reads a second,
through a primary's crash and a region's loss with gaps of 500,000. By the [CPU costs](tenfold-load-results.md), the peak needs over 60 cores, and 40 recoveries at once need more.
Runs 1 and 3 were rehearsals with 6 shards. Each figure is from one run. [Runs 5 and 6](#where-the-time-goes-runs-5-and-6-on-aa3b4929) have the release's.

## Conditions

73 AMD EPYC virtual machines with 383 cores, and the round trips of [the earlier runs](separate-machines.md#hardware). All settings were the defaults, with `assume_unused_bank`.

| Role | Machines | Cores each |
|---|---|---|
| East: 2 primaries and 4 followers on each. West: 4 followers on each. | 20 and 20 | 6 |
| 4 witness groups | 12 | 3 in west, otherwise 2 |
| Gateways, of which two in central; three also have a coordinator | 4 | 2 to 4 |
| A generator, an east router and an idle west router, with 3 loops each | 16 | 6 |
| The bank: 5,000 payouts a request, 60 requests a second, 200 ms | 1 | 6 |

```sh
bin/payoutdb bench load --url ... --generator-count 16 --generator-index I --start-at ... --warm-up 0 --duration 600 --threads 3 --receipts-by-key \
    --payouts-per-shard 1058 --peak-factor 2.84 --peak-at 510 --peak-for 60 --batch-fraction 0.95 --batch-size 100
```

Shard 0's followers were stalled from second 90, and its primary was killed at 530. West's other followers were stalled from 150. At 555 east's machines dropped all their packets, their processes were killed,
and the machines were then destroyed. Each machine sampled `/proc` every 2 s, and four times a second during the failovers.

| Harder than a deployment | Easier |
|---|---|
| The hypervisor withheld 15% of an east machine's time on average, and up to 62% of single machines'. | Payouts had no pay runs and one employer. The shards started empty. |
| All traffic crosses a user-space tunnel, which took 28 to 30 cores. | Clients share their router's machine. They got resets from the east routers, and then reached west in 2 ms. |
| The witnesses read 1 GB each from disk, although their memory could have held it. | |
| Every process started cold, and so did the load on the west routers. | |

## Where the time goes: run 2, on 8626230f

| The job | Measured | Limit | How the limit was counted |
|---|---|---|---|
| 30,075,559 payouts at the bank | **625.5 s.** Half had arrived at 357.5, and 90% at 577. | 600.3 s | The load's schedule, two commits and a bank request. The bank alone would allow 100 s. |
| The peak, before the region's loss | **117,000 a second** acknowledged, and 111,000 to 123,000 at the bank | 120,000 | As offered |
| A crash with a gap of 505,885, in run 1 | **6.4 s** | 1.2 s | 0.08 s to detect it, 2 µs to apply a payout, and two round trips |
| The region's loss, 35 gaps of 450,000 to 607,000 | **40.5 s** | 2.2 s | The copy can start at 0.3 s. A group's two witnesses send its 1.7 GB in 1.6 s, at the tunnel's 515 MB a core-second. The application overlaps that. A commit and a bank request take 0.3 s. |

| Phase, in seconds from its start | First shard | 50% | 90% | Last |
|---|---|---|---|---|
| The payday: a shard's last receipt | 621.6 | 622.0 | 622.9 | 625.2 |
| The region's loss, over 39 shards: detected | 0.6 | 1.3 | 1.4 | 1.6 |
| Sealed | 0.8 | 1.6 | 1.8 | 1.9 |
| Gap copied | 1.4; of the large gaps 10.6 | 14.6 | 29.6 | 33.3 |
| Promoted | 1.8; 11.4 | 20.0 | 29.8 | 34.2 |
| Signed off | 1.8; 11.4 | 20.1 | 29.8 | 34.2 |
| A new payout at the bank | 2.4; 11.8 | 21.8 | 31.5 | **40.5** |

Run 1's crash was detected at 0.08 s, sealed at 0.19, copied at 1.85 and signed off at 5.68.

| Requests: p50 and p99 in ms, in the seconds | 150–510, steady | 510–530, peak | 530–555, peak and crash | 555–600, after the region |
|---|---|---|---|---|
| Acknowledgement | 160, 909 | 285, 1,057 | 305, 934 | 20,709, 44,040 |
| From the request to its receipt, of every 200th payout | 316, 1,048 | 997, 2,256 | 1,020, 31,754 | 20,780, 55,253 |
| Read | 22, 4,145 | 29, 647 | 29, 455 | 182, 8,782 |
| Reads that were answered | 98.5% | 99.7% | 100% | 55% |

[The series](data/payday-run-2.csv) has every second. Nearly all unanswered reads before the peak were those of two generators, whose machines lost 56% and 23% of their time to the hypervisor.

| Mean share of a machine's time | Computing | Sending: the kernel and the tunnel's share of it | Waiting for disk | Withheld | Idle |
|---|---|---|---|---|---|
| Peak: east nodes | 27% | 31%, 11% | 1% | 12% | 29% |
| Peak: routers and generators | 33% | 31%, 9% | 0% | 10% | 26% |
| Peak: central witnesses | 10% | 30%, 12% | 5% | 22% | 33% |
| Peak: central gateways | 16% | 16%, 6% | 0% | 12% | 56% |
| Peak: the bank | 16% | 7%, 3% | 0% | 1% | 76% |
| The region's loss, up to its 90%: west witnesses | 12% | 28%, 8% | 3% | 33% | 24% |
| Central witnesses | 8% | 18%, 7% | 2% | 20% | 52% |
| West nodes | 34% | 21%, 7% | 1% | 18% | 26% |
| Routers and generators | 56% | 23%, 4% | 0% | 6% | 15% |

Computing is user time. The kernel's time also has page faults and file reads. The tunnel's figure is its whole CPU time.

At the peak the product used 84 cores: 48 in nodes, 28 in routers, 5 in witnesses and 2.4 in gateways. At a third of that rate it used 67, so most of the cost is for reads and for messages, and not for payouts.

### Why the last were last

- **The shards waited for their west witness.** The four groups' copies ended after about 11, 13, 19 and 30 s, at the same time for a whole group, and half of the shards were promoted within 1.5 s of that. Until then a typical standby's loop ran for
  20 to 45% of the time. Each west witness sent 1.3 to 1.7 GB, while the central witnesses, which had the same records, sent almost nothing.
- **The slowest group had a slower machine.** The hypervisor withheld 5, 20, 38 and 49% of those four witnesses' time, in the order of their copies.
- **A witness spent 16 core-seconds on 1.3 GB:** 5.8 in file reads, 3.1 in collections, 2.6 in the tunnel, 2.4 in TLS, 1.2 on its loop and 1.0 in the compiler. Its young generation had 26 MB, so every page was promoted, and the heap grew to 1.4 GB.
- **The last shard, and five other late ones, shared two machines** that were 5 to 7% idle. Their loops were runnable but not running for 40 to 51% of the time.
- **Eleven shards failed over again,** 27 to 62 s after the loss, while the second followers caught up and the clients retried. A batch needs nearly every shard, so writes did not return to their rate until the load ended.

### The check

The bank had 30,075,559 receipts and no second arrival. The shards held exactly as many payouts, and none was pending, uncertain or unresolved. All 106 ledgers were complete and signed off. Of the acknowledged payouts,
every 200th and the last of each epoch were looked up at the bank, 227,566 lookups in all, and each had a receipt. The generators gave up on 1,503 payouts after 60 s, of which 1,126 were stored.

**The history check did not finish.** Each of the 16 generators read all 20 million ledger entries. Two ledgers remained after five minutes.
A primary on a machine with 62% of its time withheld then answered almost no page: its queue of listings was first in, first out, so each page had used up the router's 5 s before it started.

### Wrong guesses

- **The second west follower competes with the standby.** Run 1's CPU times suggested that. Those followers belonged to shards that had already failed over.
- **The stall's rule missed a string that spans two fragments of a packet.** It leaked again with another algorithm: for four shards of the region, and for the crash, whose gap was 2,581 and which paid again after 1.0 s.
  In runs 3 and 4 the rule also marked incoming connections, and dropped the first line of untracked ones. It did not leak there.
- **The check waits for the machine that we looked at first.** We destroyed it, which did not help.

## The changes after run 2

No change was timed by itself on the 40 shards, and the application of records also became faster meanwhile.

| Change | Evidence |
|---|---|
| A witness's young generation has 256 MiB, which stay resident. | Its pauses during the copies fell from 3.1 to 3.5 s to 0.5 to 0.7 s. |
| A copy that its source limits tries a second witness (`CopyBalancer`). Every other shard of a group does so early. | In run 3 the west witness lost 47% of its time to the hypervisor. Four copies moved to central, and ended at 4.2 to 8.5 s. The one that returned to west ended at 11.6 s. |
| A trial is measured only after its first 500 ms. | In run 3, two copies judged the far witness by its slow start, and returned to one that was less than half as fast. That crash took 10.0 s. |
| The standby's role moves only to a peer that leads by a tenth of the lag. | With all of west stalled, a lead of a few records had moved the role in 16 of 39 shards. One machine then recovered four shards. In run 4 each recovered two. |
| An overloaded queue of listings serves the newest first. | A unit test. Run 4 did not overload it. |
| The generators divide the ledgers' entries, and look receipts up in parallel. They use G1, because ZGC spent 35% of their loops on committing memory. | The check of 30 million payouts took under 3 minutes. |

Not built:

- **Reading stripes of the gap from both witnesses at once.** It needs a buffer that restores their order, and gains only for a single failover, which its application limits.
- **Moving at random, in proportion to the rates.** A rate that was measured at a crowded witness is stale once the others have left, so all readers would end at the second one.

In run 4's crash, the copy left a healthy west witness with 2.03 s remaining, and took 0.6 s longer by that estimate. The application hid it. The threshold for an early trial was raised from 2 to 4 s afterwards, without another run.

## Where the time goes: run 4, on 5a6493d0

The same machines' sizes, and the same payday **in half the time:** `--duration 302 --peak-at 50 --peak-for 222`. The crash was at second 232, and the region's loss at 257.
Shard 0's role had returned to east by then, so it failed over with a gap of 163. The hypervisor withheld 14% of an east machine's time.

| The job | Measured | Run 2 | Limit, counted as above |
|---|---|---|---|
| 30,086,042 payouts at the bank | **303.5 s.** Half had arrived at 158.5, and 90% at 267. | 625.5 s of 600 | 302.3 s |
| The peak, before the region's loss | **120,000 a second for 207 s,** beside 199,000 reads | 117,000 for 45 s | As offered |
| A crash at the peak, with a gap of 531,841 | **5.5 s** | 6.4 s in run 1 | 1.2 s |
| The region's loss at the peak, 39 gaps of 491,000 to 608,000 | **27.6 s** | 40.5 s | 2.2 s |

| Phase, in seconds from its start | First shard | 50% | 90% | Last |
|---|---|---|---|---|
| The payday: a shard's last receipt | 302.6 | 302.9 | 302.9 | 303.0 |
| The region's loss, over 40 shards: detected | 1.2 | 1.3 | 1.4 | 1.5 |
| Sealed | 1.5 | 1.6 | 1.9 | 2.0 |
| Gap copied | 1.5; of the large gaps 2.9 | 6.5 | 8.2 | 11.9 |
| Promoted, and signed off | 1.6; 3.3 | 8.8 | 13.1 | 22.7 |
| A new payout at the bank | 2.1; 3.9 | **10.6** | **15.5** | **27.6** |

The crash was detected at 0.18 s, sealed at 0.29, copied at 3.29 and signed off at 4.91. Until then the standby used 2.6 cores. Its loop ran for 75% of the time, was paused by collections for 12%, and waited for a core for 10%.

| Requests: p50 and p99 in ms, in the seconds | 70–232, peak | 232–257, peak and crash | 257–272, the region's loss | 272–302, steady in west |
|---|---|---|---|---|
| Acknowledgement | 319, 1,720 | 389, 5,374 | 10,093, 12,845 | 10,682, 37,487 |
| From the request to its receipt, of every 200th payout | 954, 2,622 | 940, 14,426 | 11,215, 36,681 | 1,208, 21,680 |
| Read | 28, 2,687 | 33, 1,556 | 2,818, 12,517 | 52, 8,389 |
| Reads that were refused, failed or dropped | 0.6% | 0.004% | 43% | 8% |

An acknowledgement counts in the second in which it arrived, and a receipt in that of its request. No write was given up. [The series](data/payday-run-4.csv) has every second.

| Mean share of a machine's time | Computing | Sending: the kernel and the tunnel's share of it | Waiting for disk | Withheld | Idle |
|---|---|---|---|---|---|
| Peak: east nodes | 25% | 29%, 11% | 1% | 14% | 32% |
| Peak: routers and generators | 33% | 31%, 9% | 0% | 11% | 26% |
| Peak: central witnesses | 8% | 27%, 11% | 5% | 25% | 34% |
| Peak: central gateways | 12% | 15%, 6% | 0% | 11% | 62% |
| The region's loss, up to its 90%: west nodes | 48% | 26%, 8% | 0% | 6% | 19% |
| West witnesses | 11% | 26%, 9% | 2% | 17% | 43% |
| Central witnesses | 19% | 25%, 8% | 2% | 25% | 30% |
| Routers and generators | 52% | 18%, 5% | 0% | 7% | 23% |

At the peak the product used 79 cores: 45 in nodes, 28 in routers, 4 in witnesses and 2 in gateways.

**Why the last were last.** The last two shards shared one machine, which was 4 to 5% idle and lost 19% of its time to the hypervisor. They had copied their gaps by 7.7 s, and applied them until 17.7 and 22.7 s,
while their loops were runnable but not running for 39 and 46% of the time. That machine's other two nodes, whose shards had already recovered, took 1.3 of its cores to catch up. The next shard paid at 21.1 s.
No shard failed over again during the load.

**The check.** P1 to P4 were kept in all 16 histories: 30,086,042 payouts sent, acknowledged, stored and paid, and 12.4 million checked reads. The bank had as many receipts, and no second arrival. The 20,525,717 payouts that were found
in ledgers equal the ledgers' counts. None was uncertain or unresolved. That is the checkers' first pass. They repeated it because a switchover, without a gap, added a ledger meanwhile, and we stopped the second pass.

## What stands in the way

| Gap to the limit | The measurement | Next step |
|---|---|---|
| The region's loss takes 12 times its limit, and its median shard 5 times. West's processors now limit it. | Up to the 90%, the standbys used 52 cores, which is 20 core-seconds each. Their loops had 31% of that, C2 21%, disk and parsing threads 18%, and the collector 9%. A loop waited for a core almost as long as it ran. | Compiled code before the failover, and less work beside the loop |
| The other followers catch up while their machine's standbys still recover. | They used 19 cores in that time. | A follower cannot see its machine's other processes. It would need a lower priority, or a delay after a region's loss. |
| The idle west routers are cold. | C2 took 15 of their 41 cores. | Send some of the traffic through each router. |
| The copies take 6.5 s instead of 1.9. | A witness reads each small chunk with a system call of its own. Those threads still have the largest share of a west witness. | One sequential read for all shards of a journal |
| An acknowledgement takes 319 ms instead of about 35. | No machine was saturated, but a router's or a primary's loop waited for a core for half as long as it ran. A batch of 100 waits twice for the slowest of about 37 shards. | Machines whose time is not withheld, before any change of the product |
| A receipt takes 0.95 s at the peak, against 0.32 s at a third of it. | The gateways and the bank were mostly idle. The two central gateways both sent. | Not investigated. `max_in_flight_payouts` and the shared limit of 60 requests a second are the candidates. |

Not measured at this size: pay runs and many employers, a history of 150 million payouts a shard, and a rate above 120,000 a second.
In the first 25 s of each full run, when every process was cold, two to four shards failed over without a fault, and lost nothing.

## The release's run

### The questions

1. Does the release's commit hold the target on 40 shards, also with a share of the payouts in pay runs? One machine has 32 cores, and the peak used 79.
2. In run 4, why did reads fail and writes wait for 45 s after the region's loss, and why did cold shards fail over? Both need machines that are lost, or that run short of cores, independently.
   Rehearsals with 6 shards on 63 cores give each machine the same load as the full layout.

### The rehearsals

Six shards on 15 machines with 63 cores had 3,000 payouts and 4,200 reads a second each. A quarter of the payouts were in pay runs of the employer `default`. The first rehearsal, on f384d79d, passed the history check for 4,172,930 payouts.
Its crash paid again after 4.2 s at most. After the region's loss, the shards signed off after 3.2 to 10.1 s. [Four more losses](catch-up-pacing.md#a-delay-after-a-regions-loss) compared two changes.

| What run 4 showed | Finding | Change |
|---|---|---|
| 43% of the reads failed after the region's loss. | Of those 1.29 million, the routers refused 31,000. The generators dropped 974,000 at their limit in flight, and 284,000 got no reply, mostly after 10 s without a free connection. With followers 170 s behind, no node may answer any read until its shard has recovered. So 200,000 reads a second must wait somewhere, and the share that fails follows the recovery's time: 5 to 19% in the rehearsals. | None in the routers' hold. A longer one occupies the clients' connections, and a shorter one refuses the same reads. |
| Writes took 10 to 37 s for 45 s. | A batch's reply waits for its slowest shard, although its other payouts are paid meanwhile. That shard must recover, and then work off all held writes with cold code. Its loop ran for 35 to 50% of the time, and waited for a core as long. | [The other followers wait](catch-up-pacing.md#a-delay-after-a-regions-loss) before they catch up. |
| The west routers were cold. | C2 and the collector took 0.5 to 0.9 cores of a router. | [Less inlining](warm-up.md#less-inlining) halves C2's part. |
| Cold shards failed over without a fault. | None did in five cold starts. In one, two primaries' heartbeats took 0.6 to 1.3 s for 11 s, where the limit is 1.44 s. Their machine's six nodes were compiling, and a loop got a third of a core. | None. We guessed that turns of 1,000 writes caused it. But on a cold primary with a third of a core, writes were 7% of the loop's samples, and the largest item was the application, with 20%. A longer timeout would slow every failover. |
| A receipt took 0.95 s at the peak. | `max_in_flight_payouts` was raised afterwards, in 2efa24cb. Six shards cannot show the effect. | None |

**The home shard is the last.** Its gap also has the runs' rows, and its backlog has their admissions. In four of the five losses it was the last to pay, or to sign off.
**A single probe overstates a failover.** The home shard's probe timed out just at the promotion, and its retry queued behind the backlog: 18.0 s, where another new payout had arrived by 12.7 s. The time is now that of the first among the probes and each epoch's first commits.

`bench load` cannot send the runs of many employers: a key and its account would need the same employer's prefix, and the generator draws them independently. That was not built.

Run 5 had two very slow machines: one with two standbys, and the bank's. Run 6 repeats it unchanged on other machines, to tell their share from a regression. Both are reported, whatever it shows.

## Where the time goes: runs 5 and 6, on aa3b4929

This is the release's code. The layout and the schedule are those of run 4, with `--pay-run-fraction 0.02`, which gives the home shard of `default` 2,400 rows a second at the peak. Each stall lasted 178 s.
Shard 0's role had not returned to east by the region's loss, so 39 shards failed over. The runs had different machines. In run 5, one generator started 6 s late.

| The job | Run 5 | Run 6 | Run 4 | Limit, counted as above |
|---|---|---|---|---|
| Payouts at the bank | 30,168,045 | 30,106,602 | 30,086,042 | |
| Half; 90%; all of them | 166; 273; **324 s** | 158; 266; **303 s** | 158.5; 267; 303.5 s | 302.3 s |
| A second, over the 207 s of the peak before the loss: acknowledged; at the bank; reads | 120,300; 115,600; 196,500 | 120,100; 120,100; 199,700 | 120,000; not recorded; 199,000 | As offered |
| A crash at the peak, with 587,000 entries | **6.4 s** | **7.9 s** | 5.5 s | 1.2 s |
| The region's loss at the peak: the median shard; the last | 8.9; **50.8 s** | 7.7; **14.6 s** | 10.6; 27.6 s | 2.2 s |
| Payouts that a generator gave up after 60 s | 6,458 | 0 | 0 | |
| Moves of a primary without a fault: before the load; under it | 4; 5 | 0; 0 | Not recorded; 2 to 4 | |
| Cores at the peak: nodes, routers, witnesses, gateways | 92: 53, 31, 5, 2 | 74: 42, 26, 4, 2 | 79: 45, 28, 4, 2 | |

**Some gaps were easier than their ledgers.** The ledgers had 513,000 to 637,000 entries, except for one of 353,000 in run 5. But a standby that wrongly suspects its primary copies from a witness, which the stall does not block.
By the copies' first positions, 11 standbys of run 5 lacked only 142,000 to 478,000 payouts. In run 6 one lacked 458,000, and the crashed shard's lacked 533,000. Runs 2 and 4 were not examined for this.

| Phase, in seconds from its start: first shard, 50%, 90% and last | Run 5 | Run 6 |
|---|---|---|
| The payday: a shard's last sampled receipt | 320.5, 321.7, 322.0, 322.2 | 301.9, 302.4, 302.5, 302.5 |
| The region's loss: detected | 1.2, 1.3, 1.4, 1.5 | 1.2, 1.3, 1.3, 1.4 |
| Sealed | 1.4, 1.6, 1.7, 1.7 | 1.4, 1.6, 1.8, 1.8 |
| Gap copied | 1.5, 5.3, 8.4, 11.0 | 3.9, 6.3, 8.1, 8.6 |
| Promoted | 2.4, 8.4, 12.6, 48.8 | 4.8, 7.4, 9.8, 11.0 |
| Signed off | 2.4, 8.4, 12.7, 48.8 | 4.8, 7.4, 9.8, 13.3 |
| A new payout at the bank | 2.7, 8.9, 13.7, **50.8** | 5.4, 7.7, 10.2, **14.6** |
| The crash: detected, sealed, copied, signed off | 0.3, 0.4, 3.4, 5.8 | 0.2, 0.4, 5.1, 7.5 |

| Requests: p50 and p99 in ms, in the seconds | 70–232, peak | 232–257, peak and crash | 257–272, the region's loss | 272–302, in west |
|---|---|---|---|---|
| Run 5: acknowledgement | 545, 3,506 | 387, 6,128 | 10,093, 13,369 | 10,093, 31,064 |
| From the request to its receipt, of every 199th payout | 4,751, 61,204 | 8,483, 53,113 | 11,531, 56,634 | 1,180, 42,699 |
| Read | 52, 5,505 | 47, 6,357 | 2,294, 12,976 | 80, 8,225 |
| Reads that were refused, failed or dropped | 1.4% | 2.8% | 34% | 9% |
| Run 6: acknowledgement | 137, 3,277 | 733, 8,159 | 10,027, 12,780 | 5,669, 19,530 |
| From the request to its receipt | 410, 2,810 | 298, 8,124 | 7,905, 20,302 | 608, 9,840 |
| Read | 15, 774 | 22, 2,736 | 1,942, 10,617 | 23, 4,424 |
| Reads that were refused, failed or dropped | 0.08% | 0.08% | 23% | 1.6% |

The series of [run 5](data/payday-run-5.csv) and [run 6](data/payday-run-6.csv) have every second. In run 6, acknowledgements were normal again 31 s after the loss. Of its 704,000 unanswered reads, the routers refused 14,000.
Run 6's acknowledgements also stalled for up to 5 s between seconds 55 and 90, which set the peak's p99. We did not find the cause. Its p99 was 0.2 to 0.5 s in the later seconds that we read.

**Other shards' reads in the crash.** The sampled account reads of the other 39 shards had a p99 of 934 and 538 ms in the two 5 s before run 6's crash, and of 626 and 851 ms in the two after it. Their p90 rose from 82 and 103 ms to 180 and 144.
In run 5 the p99 was 3.6 to 4.4 s throughout. So the rise of 16 times that [three shards on one machine](held-reads.md#three-shards) showed does not appear here, although these machines' own tail could hide one of its size. Nothing was changed for it.

| Mean share of a machine's time in run 6, and in run 5 in brackets | Computing | Sending: the kernel and the tunnel's share of it | Waiting for disk | Withheld | Idle |
|---|---|---|---|---|---|
| Peak: east nodes | 23% (30) | 29%, 11% (29, 11) | 1% (1) | 12% (11) | 35% (29) |
| Peak: routers and generators | 29% (37) | 31%, 8% (31, 8) | 0% (0) | 6% (9) | 34% (23) |
| Peak: central witnesses | 10% (13) | 30%, 12% (33, 14) | 5% (5) | 10% (12) | 46% (37) |
| Peak: central gateways | 12% (15) | 13%, 6% (17, 7) | 0% (0) | 4% (7) | 71% (61) |
| Peak: the bank | 13% (16) | 9%, 3% (10, 4) | 0% (0) | 10% (40) | 67% (34) |
| The region's loss, up to its 90%: west nodes | 36% (46) | 24%, 6% (25, 7) | 0% (0) | 10% (5) | 30% (24) |
| West witnesses | 10% (10) | 27%, 8% (28, 9) | 3% (2) | 19% (15) | 40% (44) |
| Central witnesses | 28% (20) | 33%, 11% (26, 10) | 2% (2) | 5% (9) | 31% (42) |
| Routers and generators | 48% (54) | 21%, 5% (22, 5) | 0% (0) | 7% (4) | 25% (20) |

### Why the last were last

- **Run 5's two last shards shared one slow machine,** and paid after 42.1 and 50.8 s. The third-last paid after 14.2 s. That machine lost 13 to 19% of its time to the hypervisor, and was 4 to 8% idle until the first of them had recovered.
  One standby's loop took about 18 CPU seconds, against a mean of under 6 in run 6. Its machine also had the crashed shard's follower, which had just loaded a snapshot, and took 1.5 cores to catch up.
  We did not separate a slower processor from the cost of the routers' resent writes. The other follower of such a shard has the same gap, so no rule moves the role.
- **Every batch waited for those two shards,** so acknowledgements took 10 s until the load ended. Of the 6,413 payouts that were never acknowledged, 4,551 had been stored, and were paid once.
- **Run 5's bank was starved.** From second 120, the hypervisor withheld 49 to 60% of its machine, and its requests took about 1 s. The median receipt took 4.8 s, and the shards' own medians were 2 to 33 s.
  All four gateways then sent, and abandoned 0.9 million payouts, which were pulled again. In run 6, a receipt took 0.41 s, against run 4's 0.95 s.
- **Run 6's last shard compared every receipt** for 4.8 s, because a gateway's digests differed. Its ledger had no unresolved entry. The second-last paid after 11.6 s, on a machine that lost 39% of its time.
- **The crashes had slow machines too.** The west witness lost 41% and 34% of its time, and run 6's standby 42%. That copy tried all three witnesses.
- **Run 5's moves without a fault lost nothing.** Three were failovers in the load's first 8 s, one came at second 101, and one left the slow machine at second 301. Of the four during the cluster's start, three were of degraded primaries.

### The check

All five rules were kept in all 16 histories of both runs, in one pass. Run 5 stored and paid 30,167,881 payouts, and run 6 all of its 30,106,438. With 164 probes each, those are the bank's counts, and it had no second arrival.
The payouts that were found in ledgers, 21,379,240 and 21,391,354, equal the counts of the 94 and 80 ledgers. None was uncertain or unresolved. 12.3 and 12.9 million reads were checked.
As before, each ledger's entries were matched against one generator's history only.

The conditions are [those of run 2](#conditions). These were easier than a deployment's: one employer, with 2% of the payouts in undeclared runs; empty shards; clients on their routers' machines, 2 ms from both regions; and a bank without TLS.

### What stands in the way now

| Gap to the limit | The measurement | Next step |
|---|---|---|
| The median shard of a region's loss takes 3.5 times its limit. **The copy is now most of it.** | In run 6 it ended at 6.3 s, and the promotion followed 1.1 s later, against 2.3 s in run 4. The witnesses' reading threads waited for a core 4.5 times as long as they ran. The followers' delay left the west machines 30% idle. | One sequential read for all shards of a journal, and witnesses with more than 2 or 3 cores |
| One slow machine sets the last shard's time: 15 or 51 s. | Run 5 | A second follower on a faster machine could race the standby. It would double the copies. |
| 23 to 34% of the reads get no answer for 15 s. | No node may answer before its shard has recovered. | A shorter recovery, or followers that answer unchanged rows without a primary |
| A cold or starved primary can lose its role. | Nine moves in run 5, and none in run 6 | Compiled code at the start, or a higher `failure_timeout_ms` on shared processors |
| A slow bank's backlog is uneven between shards. | Medians of 2 to 33 s in run 5 | Not investigated |

The rehearsals took 32 core-hours, and each full run 63 to 69. Still not measured at this size: many employers, a large history, and a rate above 120,000 a second.
