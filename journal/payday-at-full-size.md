# A payday at full size

## The question

One machine cannot show whether 40 shards, with their shared witnesses, gateways and routers, carry 30 million payouts in 10 minutes, with 120,000 a second for 60 s and 200,000 reads a second,
through a primary's crash and a region's loss with gaps of 500,000. By the [CPU costs](tenfold-load-results.md), the peak needs over 60 cores, and 40 recoveries at once need more.
Run 1, with 6 shards, rehearsed it. Each figure is from one run.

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
  The rule marks only the connections that a follower dials.
- **The check waits for the machine that we looked at first.** We destroyed it, which did not help.
