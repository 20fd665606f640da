# Separate machines

## Problem

On one machine, a killed process keeps its page cache, a proxy stands in for the network, and 250 processes share 32
cores. So fsync, real partitions and the full deployment were untested. These runs used separate virtual machines,
installed from the release archive by [the deployment manual](../docs/deployment.md), with default settings, TLS on every
port but the simulated bank's, and the load and the checker of `payoutdb bench`.

## Hardware

AMD EPYC virtual machines with 4 GiB a core, Linux and Temurin 25. An fsync takes under 1 ms. The round trips are 70 ms
between east and west, 12 ms between east and central, and 60 ms between central and west. Any other pair, clients and
the bank included, has 2 to 3 ms. Traffic crosses a user-space tunnel on each machine, which took about as much CPU as
the product. Processor speed can differ by a factor of 2 between machines. Each figure is from one run.

A **power loss** kills a machine's processes without closing their connections, and drops their unsynced writes.

A **stall** blocks only the replication lane. The fault proxy listens on loopback only, so each node's machine marks a
connection by its plaintext first line, and drops the marked packets:

```sh
iptables -N STALL
iptables -A OUTPUT -p tcp --dport 7100:7199 -m connbytes --connbytes 0:6 --connbytes-dir original \
    --connbytes-mode packets -m string --algo bm --to 200 --hex-string ' replication|0a|' -j CONNMARK --set-mark 7
iptables -A OUTPUT -m connmark --mark 7 -j STALL
iptables -A INPUT -m connmark --mark 7 -j STALL
iptables -A STALL -j DROP    # iptables -F STALL ends the stall
```

## Faults on 3 shards

15 machines: 5 for the nodes, one for each witness and gateway, one in each site for its coordinator and router, and one
for the bank and the load. The load was 900 payouts and 6,000 reads a second, a fifth of them through west:
`bench load --url ... --exclusive --reads-per-shard 2000 --remote-fraction 0.2 --clock-tolerance-ms 50`. Times run from
the last heartbeat to the sign-off. The first four faults that caused a failover, and the destruction, followed a stall of
5 to 10 s.

| Run | Fault | Result |
|---|---|---|
| 1 | Power loss of a primary | 2.6 s; 2,828 recovered |
| 1 | Power loss of the east witness, the central witness, the east gateway and the central coordinator, in turn | No failover |
| 1 | A primary paused for 0.9 s | No failover |
| 1 | A primary paused for 7 s | 2.4 s; 1,773 recovered |
| 1 | A primary's machine silently partitioned | 2.2 s; 1,299 recovered |
| 1 | Power loss of all of east | 2.8 to 2.9 s; 6,252 reconstructed, and 30 recovered. **Its coordinator did not start again.** |
| 1 | East cannot send; east cannot receive | 2.5 s; 2.4 to 2.8 s |
| 1 | Power loss of the whole cluster, within 2 s | **No shard restarted.** |
| 2 | Power loss of the whole cluster | Every shard signed off 12 s after the processes were started; 10 payouts uncertain |
| 2 | A primary, the east witness and the central coordinator destroyed at once, and later replaced with empty machines | 3.5 s, with a ZooKeeper election; 88 recovered, 1,933 reconstructed, 8 unresolved. Full redundancy within 35 s of the start. |
| 2 | 12 random faults in 70 s: 5 power losses and 7 partitions | 7 failovers: 1.7 to 2.5 s, and one in 3.6 s, 5 s after that shard's previous failover |

| Run | Commit | Acknowledged | Ledgers | Checked reads | Second arrivals | Uncertain | P1 to P4 |
|---|---|---|---|---|---|---|---|
| 1 | `b2adebd` | 257,038 | 27 | 908,628 | 0 | 48 | Kept, after a manual repair of two coordinators |
| 2 | `b2adebd` with `df20e4d` and the fix `8e1a395` | 272,440 | 14 | 1,006,943 | 0 | 10 | Kept |

The 8 unresolved entries are the documented cost of losing a primary together with its region's witness. Both runs' generators
dropped requests during the outages, 6,812 and 26,568.

### ZooKeeper's snapshots were not durable

ZooKeeper fsyncs its transaction log, but not the snapshots that it takes itself. After a power loss every snapshot of two
coordinators had 0 bytes, and they exited at each start with "No snapshot found, but there are log entries". Without a
quorum no primary can restart. No test on one machine could show this, and the simulation replaces ZooKeeper.

We finished run 1 with `-Dzookeeper.snapshot.trust.empty=true` on those two, which was safe only because their logs began
at the first transaction. As a default it would start a member from a partial log. `DurableTxnSnapLog` instead fsyncs
every snapshot and its directory. Run 2 began with the same fault on a newly formatted cluster.

## The full deployment, first attempt

| Role | Machines | Cores each |
|---|---|---|
| 120 nodes in east, 80 in west; one primary or standby on each machine | 40 and 40 | 6 and 4 |
| 4 witness groups; gateways; coordinators | 12; 3; 3 | 4; 4; 2 |
| Routers, half in each region | 32, and 32 more in run 5 | 6, and 4 |
| Generators; the bank, with 40 ms of latency | 16; 1 | 4; 8 |

`tools/generate-topology --shards 40` wrote the topology. All 40 shards served within 30 s of the start.

### Run 3: the preload, on `d088e33`

`bench load --preload --generator-count 16` sent 30 million payouts in batches of 1,000, closed-loop.

| Figure | Result |
|---|---|
| Acknowledged | 263,000 a second, in 114 s |
| Delivered | 147,000 a second, in 204 s; the outboxes peaked at 12.6 million |
| Saturation | A primary used 1.1 to 1.2 cores. Delivery was limited by the gateways: central used 1.4 cores and 790 MiB, west 0.9 and east 0.2. Neither was profiled. |
| Disk | 210 MiB a node, at 880,000 payouts |

**Ten false failovers** occurred on 7 shards while the outboxes drained. They lost nothing. A primary's loop stalled for
1.4 to 4 s once the 16 generators began to poll `GET /v1/payouts?state=pending`. By the code, that listing walked the
tombstones of every delivered payout on the loop. `d294a11` scans only ranges with rows. We did not repeat the preload on it.

### Run 4: a failed measurement, on `d088e33`

With 16 routers in east, the 10 minutes had no failover, but only 98.9% of the offered reads were answered, and the
acknowledgement's p99 was 2.3 s. At 12,500 reads a second, a router's machine sent 40,000 packets a second, and its tunnel
dropped 8%. The generator made it worse: it closed connections after 5 idle seconds, so every burst opened thousands,
X25519 led the router's profile, and connect timeouts moved traffic to west. One generator never ended, and its history of
this run was lost. `8065a33` keeps idle connections, and `7650af2` removes the likely cause of that hang.

Two figures from it hold, both under that load:

| Goal | Result |
|---|---|
| A new standby for a full shard within 30 s | **23.8 s** from its start, for 934,000 payouts; the JVM took 4.7 s |
| Followers 3 minutes behind are current within 5 s | **Missed: 8 s** for the last of 160, with their TCP reconnection |

### Run 5: 10 minutes at peak, and the losses, on `d294a11` with `8065a33`

Each of 32 generators had its own router in each region, with `api_loop_count` 4:
`bench load --url ... --generator-count 32 --threads 2 --connections 512 --warm-up 50 --duration 655`. Fifteen resumed the
preload's history. The other 17 read all 30 million accounts, but by key only their own new payouts. No packet was dropped
on the machines that we sampled. Every follower was stalled from second 469, but at least two of the 160 escaped the rule.
[The series](data/failover-40-shards.csv) has every second.

| | 10 minutes | Without the stall | The 3 stalled minutes | Goal |
|---|---|---|---|---|
| Payouts acknowledged a second | 12,010 | 12,020 | 11,990 | 12,000 |
| Offered reads that were answered | 99.93% | 100% | 99.78% | 99.9% |
| Reads by primaries | 14% | 0% | 46% | |
| Read p50, p99 | 18, 262 ms | 15, 90 ms | 26, 3,129 ms | |
| Acknowledgement p50, p99 | 69, **171 ms** | 65, 151 ms | 84, 191 ms | p99 50 ms: missed |
| Receipt p50, p99, of every 40th payout | 149, 235 ms | | 164, 253 ms | p99 250 ms |

No read was refused or failed. The unanswered ones were dropped by generators at their limit of requests in flight, or were
still in flight, and the stall's read p99 includes that queue. We did not find which side caused it. An acknowledgement
takes two commits of 12 ms each and three hops through the tunnel, and the router measured a mean of 44 ms for a single payout.

| Second | 60 | 200 | 350 | 470 | 650 | 705, after the region's loss |
|---|---|---|---|---|---|---|
| Node RSS, median and maximum, MiB | 287, 315 | 316, 361 | 327, 378 | 350, 417 | 361, 462 | 508, 541 |

That is under 512 MiB at the steady load, but not yet flat, and the nodes had just restarted. In run 4, after the preload, the
median was 513 MiB and the maximum 550 MiB. The nodes used 58 cores in all, the routers 42 and the witnesses 5.

The bank was then limited to 100 requests a second. One primary's machine was partitioned and lost power, and 13 s later
all of east, which was then destroyed. Peers saw silence. Clients got resets from east's routers.

| Seconds from the last heartbeat | One primary | The region: median and last of 39 shards |
|---|---|---|
| Ledger entries | 55,237 recovered | 2,194,313 reconstructed, 63,570 recovered, 301 unresolved |
| Detected | 1.4 | 1.4, 1.5 |
| Sealed | 1.5 | 1.6, 3.4 |
| Gap copied | 2.3 | 4.6, 6.8 |
| Promoted | 7.8 | 9.6, 12.9 |
| Signed off | 10.6 | 13.5, 19.5 |
| A new payout of every shard reached the bank | **10.9; the goal of 3 is missed** | **19.8; the goal of 10 is missed** |

The network is not the limit of the single failover. Applying and reconciling the gap took 8.3 s, in which the standby used
2.1 cores and served reads. Its shard held 1.15 million payouts. We then profiled one more failover on a full shard, without
reads, after 14 s of 4,000 payouts a second. It took 6.1 s, of which applying the gap took 3.1 s and reconciling 1.2 s. The
largest item on the loop, about 1.1 s, was RocksDB's `get` under `PayoutUpdater.insert`: one synchronous read of each entry's account,
which a benchmark without `--preload` mostly avoids. Reading those rows in parallel during the copy is untried.

Writes were back at 12,000 a second after the last sign-off. Reads were not: west alone, with 80 nodes on 4-core machines
and its followers stalled until second 691, answered 74,000 a second in the last 15 s, and the rate was still rising.

### The check of runs 3 to 5

P1 to P4 were kept for 46,223,903 acknowledged payouts, 136 ledgers and 33.5 million sampled reads, and P3 for 16.3 million
reads of run 4. No payout was uncertain. The bank counted 46,744,260 receipts and no second arrival: every stored payout
but the 301 unresolved. The lost history's 520,000 payouts were not checked by key.

One `bench check` would have read all of this through one router. So each generator's machine ran `HistoryChecker` on its
own histories, not exclusively, and looked its receipts up by key instead of reading the bank's log. That took 6 minutes.

## 10, 20 and 40 shards, on `7ac884b`

In run 5 the tunnel between a generator and its router appeared to add 20 ms, and limited a router to 12,000 reads a
second. So each generator now shares a machine with its east router, and reaches it without the tunnel, but over TLS.

| Role, for 40 shards | Machines | Cores each |
|---|---|---|
| 120 nodes in east, 80 in west; one primary or standby on each machine | 40 and 40 | 5 and 4 |
| 4 witness groups; gateways; coordinators | 12; 3; 3 | 3 or 4; 2 to 4; 2 |
| A generator and an east router with 3 loops | 32 | 6 |
| A west router with 2 loops, idle until east is lost | 32 | 4 |
| The bank, with 40 ms of latency | 1 | 8 |

Runs 6 and 7, with 10 and 20 shards, ran at the same time on a quarter and a half of the machines, without west routers.
Each had its own three gateways and its own bank process. Every generator ran these steps, with `--url` for its routers,
`--seed 7 --generator-count N --generator-index I --threads 2 --connections 1024` and ZGC:

```sh
bin/payoutdb bench load ... --preload --warm-up 0 --duration 1 --settle-timeout 600 --output preload
bin/payoutdb bench load ... --resume preload --start-at ... --warm-up 50 --duration 720 --output load  # 30 in runs 6 and 7
```

Each was stopped when it logged `Checking`. A small program then ran the checker on `load`, as
`bench check --receipts-by-key --clock-tolerance-ms 50` does, and also kept the receipts' times. The generators started up
to 13 s apart, so their series were aligned by their start times, to the second. The stall's rule matched 12 packets
instead of 6, and all 160 followers were stalled.

### Scaling

| | Run 6: 10 shards | Run 7: 20 shards | Run 8: 40 shards |
|---|---|---|---|
| Preload of 750,000 payouts a shard: acknowledged a second | 77,000 | 138,000 | 245,000 |
| The same, for each shard | 7,700 | 6,900 | 6,100 |
| Delivered a second | 77,000 | 124,000 | 127,000 |
| Seconds measured at 300 payouts and 5,000 reads a second for each shard | 23 | 23 | 90 |
| Cores of the nodes; east routers; witnesses | 13.1; 9.3; 1.1 | 25.9; 19.3; 2.0 | 53.8; 40.2; 4.1 |
| Acknowledgement p50, p99, ms | 48, 81 | 55, 174 | 66, 217 |
| Read p50, p99, ms | 7, 47 | 8, 99 | 12, 132 |
| Receipt p50, p99, ms | 160, 200 | 171, 279 | 177, 301 |

CPU time is linear. The preload's rate counts until the slowest generator ends, and every batch waits for the slowest
shard. Run 3 had reached 263,000 and 147,000. During run 8's preload the central gateway used 1.9 cores, west's 0.4, east's
0.15 and the bank 0.8. A second gateway in central is untried.

Latency grows with the cluster, because a batch of 20 waits twice for the slowest of its shards, and more machines
include a slower one. The hypervisor withheld 3% of an east machine's time at the median, and 12% of the worst one's. Under
run 8's load, 300 bare TCP connects from one primary's machine took:

| To | p50, ms | p99, ms |
|---|---|---|
| A router's machine in its site | 4.6 | 11.4 |
| The central witness's machine, 12 ms away | 14.4 | 21.9 |

Two of each are 38 ms at the median, so these machines cannot show a p99 of 50 ms. Removing the client's hop did not help as
we had expected: without a stall, the p50 and p99 were 65 and 151 ms in run 5, and are 60 to 66 and 177 to 217 ms now. We did
not separate the product's share of that tail from the machines'.

**Two false failovers**, both of shard 0, occurred while the outboxes of run 8 drained. They lost nothing. The heartbeats
before the first took 1 s with almost nothing uncommitted. All 32 generators were polling `GET /v1/payouts?state=pending`,
which starts at shard 0. By the code, a page reads 2,000 rows, and all pages that wait for one confirmation of the epoch
run in one turn of the loop. `ListingQueue` now runs one in each turn. We did not repeat the preload with it.

### Run 8: 10 minutes at peak

Seconds 80 to 680 of [the series](data/failover-40-shards-run-8.csv). Every follower was stalled from 170 to 350, and again
from 512, to make the gaps.

| | 10 minutes | 360–510, no stall | 170–350, stalled | 350–360, catching up | 520–680, stalled |
|---|---|---|---|---|---|
| Payouts acknowledged a second | 12,026 | 11,949 | 12,052 | 12,047 | 12,071 |
| Reads refused | 1,281 of 120 million | 0 | 0 | 1,281 | 0 |
| Reads by primaries | 26% | 0% | 46% | 17% | 46% |
| Read p50, p99, ms | 14, 159 | 11, 94 | 17, 220 | 36, 819 | 16, 80 |
| Acknowledgement p50, p99, ms | 68, **214** | 60, 177 | 73, 241 | 91, 827 | 72, 137 |
| Receipt p50, p99, ms | 172, **291** | 164, 265 | 178, 317 | 188, 600 | 171, 263 |

No request was dropped or failed. The stall's read p99 was 3,129 ms in run 5. The two stalls differ by a factor of two in
their tails under the same load, which indicates how much of a tail is the machines'.

The last follower was current **10 s** after the stall, and primaries served under 2% of the reads after 6 s. The slowest
follower's staleness did not fall for 6 s. Up to 2 s of that is TCP's
retransmission on a stalled connection. The rest is unexplained.

| Second | 80 | 160 | 340 | 500 | 670 | 770, after the region's loss |
|---|---|---|---|---|---|---|
| Node RSS, median and maximum, MiB | 487, 529 | 494, 533 | 489, 514 | 502, 529 | 498, 525 | 522, 594 |

Unlike in run 5, the nodes had not restarted since the preload. Memory is flat, but over 512 MiB on some nodes. Sampled every
10 s, its peak was 581 MiB in the 10 minutes and 611 MiB in the whole run.

### Run 8: five primaries, and then the region

From second 690, every 9 s, one primary's machine was partitioned and then lost power. The bank was then limited to 100
requests a second, and at second 745 the same was done to all servers in east. The east routers were killed 1 to 2 s
later. Clients then connected to the west routers, 70 ms away. The stall ended within a second of that loss.

![Throughput, latency and lag through the losses](data/failover-40-shards-run-8.svg)

| Seconds from the last heartbeat | Shard 1 | 11 | 21 | 31 | 6 | The region: first, median and last of 35 |
|---|---|---|---|---|---|---|
| Ledger entries | 64,066 | 56,628 | 63,610 | 60,729 | 62,994 | 2,414,450 reconstructed, 20,782 recovered, 129 unresolved |
| Detected | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 2.0, 3.3, 5.4 |
| Sealed | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 2.2, 3.6, 5.8 |
| Gap copied | 2.9 | 2.5 | 2.5 | 2.6 | 3.0 | 3.3, 5.4, 9.3 |
| Promoted | 6.4 | 5.0 | 5.0 | 4.2 | 6.9 | 3.8, 7.9, 14.3 |
| Signed off | 9.7 | 7.6 | 8.1 | 5.8 | 10.0 | 5.1, 13.5, 27.8 |
| A new payout reached the bank | 9.8 | 8.0 | 8.5 | 5.9 | **10.3** | 5.2, 13.7, **28.2** |

Both goals are missed, 3 s and 10 s. Each shard's gap was paid by then or within 7 s, and the last at 28.2 s. The region
took 19.8 s in run 5, with the same median sign-off. Its second-last shard now took 21.5 s.

This build reads and applies the gap during the failure timeout, and fails a full shard over in under 3 s on an idle
machine. Here that work was evidently not finished in time. We have logs, but no profile:

- `bench failover` fills its gap with one payroll, in large chunks. This gap came from the steady load. By the commit rate,
  its 135,000 records were in about 55,000 chunks, each between other shards' in the witness's journal.
- A standby used 1.1 to 1.8 cores, on a machine whose tunnel and other node also worked. The hypervisor withheld up to half a core
  from the two slowest, and nothing from the fastest.
- Collections took 0.4 to 0.7 s of each of three single failovers, with one full collection each. They took 2.6 s on the region's last shard.
- The region's detection was late, and by the same time for most shards of a witness group. Its followers were all reading
  their gaps from the two remaining witnesses. `7abf13c` serves those reads one page at a time, and came after this build.

Writes were back at 12,000 a second at second 768. Reads were back at 200,000 a second at second 786, 41 s after the
loss, where run 5 had reached 74,000. The [BoringSSL handshakes](transport.md) and the
[generator's pool](load-generator.md) had both changed. Until then the generators dropped reads at their limit in flight.

### The checks of runs 6 to 8

| Run | Acknowledged | Ledgers | Checked reads | Receipts | Second arrivals | Uncertain | P1 to P4 |
|---|---|---|---|---|---|---|---|
| 6 | 7,743,329 | 10 | 4,483,130 | 7,743,329 | 0 | 0 | Kept |
| 7 | 15,486,912 | 20 | 8,871,651 | 15,486,912 | 0 | 0 | Kept |
| 8 | 39,259,653 | 82 | 34,118,496 | 39,259,524 | 0 | 0 | Kept |

Each generator checked its own keys, not exclusively. The receipts that they found add up to the bank's own count, so it
has none for a key that no client sent. The 129 payouts without one are the unresolved entries.

## Failovers again, with less work for the compiler and the gateway

The [profile of a standby](failover-speed.md#a-gap-from-the-steady-load-and-a-standby-with-few-cores) showed that run 8's
failovers were short of CPU time. These runs repeat its losses on machines of the same sizes, with fewer of them.

### Run 9: five primaries, on `a243a43`

5 shards on 18 machines, with the target load for each shard and 750,000 accounts each. Every follower was stalled from
second 20 to 252 of [the series](data/failover-5-shards-run-9.csv). Every 10 s one primary's machine was partitioned, and
then lost power. Before that, acknowledgements had a p50 of 46 ms and a p99 of 71 ms, and every read was answered.

| Seconds from the last heartbeat | Shard 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Ledger entries, all recovered | 53,534 | 57,552 | 58,287 | 61,649 | 64,125 |
| Detected | 1.39 | 1.39 | 1.39 | 1.39 | 1.38 |
| Sealed | 1.60 | 1.56 | 1.55 | 1.57 | 1.55 |
| Gap copied | 1.80 | 1.66 | 1.61 | 1.68 | 1.62 |
| Promoted | 3.22 | 2.74 | 2.20 | 2.70 | 2.53 |
| Signed off | 4.19 | 3.51 | 2.90 | 3.71 | 3.19 |
| A new payout, and the whole gap, reached the bank | **4.41** | 3.66 | 3.02 | 3.95 | 3.32 |

Run 8 took 5.9 to 10.3 s. It had eight times the shards, so the two are not a controlled comparison. The slowest standby had
a full collection of 169 ms, and the hypervisor withheld a tenth of its machine.

During the 55 s of the losses, 85% of the reads were answered, with a p50 of 1.8 s. Each loss also took two replicas of other
shards, the rest were stalled, and the routers stayed 70 ms from the new primaries. That latency was not investigated.

### Runs 10 and 11: the region

40 shards on 86 machines, with 12,000 payouts and 20,000 reads a second, and without a preload. That is a tenth of the
target reads, and no account has to be read from disk, so these runs are easier than run 8. East's nodes shared 20
machines. Followers were stalled for 175 s, the bank was limited to 100 requests a second, and then east was lost as in run 8.

A run of [all 40 shards on one machine](local-cluster.md#forty-shards-under-load) had shown the central gateway's loop
spending two thirds of its time compressing receipts. Its readers' threads now do that (`a243a43`). That change was not timed by itself.

| Seconds from the last heartbeat: first, median and last of 40 | Run 11, on `e2725ac` |
|---|---|
| Ledger entries | 2,091,003 reconstructed, 789 recovered, 93 unresolved |
| Detected | 1.4, 1.4, 1.5 |
| Sealed | 1.6, 1.7, 1.7 |
| Gap copied | 1.8, 2.1, 2.8 |
| Promoted | 2.5, 2.7, 3.4 |
| Signed off | 4.6, 5.0, 6.5 |
| A new payout reached the bank | 4.6, 5.0, **6.5** |

Every gap payout with a body had reached the bank by 6.5 s. Detection was no longer late, which fits the guess that the
witnesses' reads had delayed it.

**Run 10, on `a243a43`, has no check.** Its script asked the east routers, which it had killed, and the machines were gone
before we saw that. By the nodes' logs, the ledgers were reconciled 5.6 to 6.8 s after the partition.

| Run | Acknowledged | Ledgers | Checked reads | Receipts | Second arrivals | Uncertain | P1 to P4 |
|---|---|---|---|---|---|---|---|
| 9 | 4,142,405 | 10 | 4,394,773 | 4,142,405 | 0 | 0 | Kept |
| 11 | 2,819,808 | 80 | 4,897,138 | 2,819,715 | 0 | 0 | Kept |

## Not measured

One hot shard on separate machines, and the 10 minutes at peak on a later build than `7ac884b`.

## 40 shards with the catch-up

Runs A and B had 130 machines with 580 cores: 80 of 4 cores for the nodes, 12 witnesses, five gateways of which three were in central, 16 routers with two loops in
each region, and the bank. Each east router shared its machine with a generator: `bench load --url ... --generator-count 16 --threads 2 --connections 4096 --receipts-by-key`.
A death was a packet filter and SIGKILL, at a set time on each machine's own clock. The last heartbeats came 30 to 170 ms after that time, and all figures count from it.
A probe submitted one payout for each shard 80 ms later. Percentiles are those of the median second of the median generator, which hides rare stalls.

Both runs lost the preload's history, so the 30 million preloaded payouts were checked only by the bank's counts, and reads by key named only later payouts.
In A, our paused outboxes outlasted the generators' timeout. In B, two shards were late, as described below.

| | A, on `5839e0c` | B, on `9a42f04` |
|---|---|---|
| Moves of a primary without a fault | 10 | 0 |
| Cores for each shard | 1.72 | 1.81 |
| Of those: east routers; primary; two near followers; two far ones; witnesses | 0.55; 0.33; 0.52; 0.15; 0.08 | 0.59; 0.39; 0.46; 0.19; 0.09 |
| Acknowledgement p50, p99, without lag | 61, 96 ms | 58, 98 ms |
| The same with every follower stalled | 67, 108 ms | 60, 117 ms |
| `benchmarks/round-trips`: p50, p99 over 40 to 45 s | 53, 95 ms | 49, 84 ms |
| The region: shards that failed over, and their entries | 35; 2,001,047 | 40; 2,097,457 |
| A new receipt: first, median and last shard | 2.3, 2.9, 4.5 s | 2.5, 3.7, 8.7 s |
| Payouts checked by key; violations | 3,900,406; 0 | 5,441,367; 0 |

Neither CPU sample is clean. A's began 24 s into the warm-up, and B's while two shards drained a backlog. The tunnels and the generators are not counted.

**The tail is mostly the machines'.** A bare commit had a p99 of 39 to 45 ms, and a batch waits twice for the slowest of 20. In A, the mean delay of an event loop was 0.35 ms on
the primaries, 0.27 ms on the witnesses and 1.6 ms on the routers. The median machine's longest delay was 7, 5 and 60 ms. So the product's largest stalls are the routers'.
A million-row `pay` on top of the load raised the p99 to 717 ms in B.

**Single deaths in A,** with gaps of 50,264 to 58,286 from the steady load:

| Seconds from the death | Detected | Sealed | Gap copied | Signed off | A new receipt |
|---|---|---|---|---|---|
| Three crashes | 0.08 to 0.13 | 0.30 to 0.37 | 0.72 to 0.83 | 1.80 to 2.07 | 2.10, 2.53, 2.64 |
| Two silent deaths | 1.24 to 1.25 | 1.36 to 1.38 | 1.36 to 1.38 | 1.96, 2.21 | 2.32, 2.52 |

A crash is no faster than a silent death here. Both wait for the standby to apply the gap, which takes 1.7 to 2.0 s on these machines. The silent death hides part of that in its timeout.

**Why B's region was slow.** Ten shards signed off after 5.6 to 7.7 s. In the four whose logs we read, the cross-check took 3.0 to 3.6 s, and the sending gateway reported a stalled
event loop. No digest differed. We infer that the gateway, which computes the digests of 2 million receipts on request, missed the 2 s timeout, so that those shards read every receipt instead.
Storing each batch's digest with its receipts should remove that, and is untried.

**A's ten moves** came at the start and under the bulk load. [Degraded primaries](degraded-primaries.md) has the fix, which B confirms.

**A shard can chase the end of the bank's log.** In B the preload began 12 s after the cluster's first start. Two shards had not finished their first read of the log, and so sent nothing.
The others then added about 250,000 receipts a second, while the read advanced by 70,000 a second. Those two began to pay about 8 minutes late, by themselves, and `status` named the cause.
At 12,000 payouts a second the read would catch up at once. Ending the read at the log's length at its start needs an operation that the provider's interface lacks.

**Delivery.** In A, paused outboxes held 30 million payouts. In the nine intervals of 4 s that followed the first, 366,000 to 462,000 a second reached the bank, with a median of 425,000.

## The results of 0.4.0

40 shards with 30 million accounts ran 12,000 payouts and 200,000 reads a second on 130 separate machines, twice: at commits 5839e0c and 9a42f04. A figure is the worse of
the two, unless it names one.

Some conditions were easier than a deployment's. The bank had no rate limit. Reads by key named only recent payouts. The history check covered the 9.3 million payouts
of the load, and not the preloaded ones. A percentile is that of the median second, which hides rare stalls.

| Measure | Result | Goal |
|---|---|---|
| Reads refused with every follower stalled for 3 minutes | None | 0.1%: met |
| Acknowledgement | p50 61 ms, p99 98 ms. Bare round trips and fsyncs have a p99 of 84 to 95 ms. | Within 1.5x: met in the median second |
| Cores for each shard | 1.8, with 16 routers a region, and while two shards drained a backlog | 1.0: missed |
| A crash with a gap of 50,000; three, in the first run | 2.1 to 2.6 s | 1.0 s: missed |
| A silent death; two, in the first run | 2.3 and 2.5 s | 1.9 s: missed |
| The region's loss, with 2.1 million ledger entries | **8.7 s** for the last shard, and 3.7 s for the median. The first run took 4.5 and 2.9 s. | 3 s: missed |
| Reads after that loss | All answered, without a queue, after about 13 s | 5 s: missed |
| Acknowledgement p50 from east after that loss | 225 ms | 215 ms: missed |
| Delivery of a backlog by three gateways, in the first run | 425,000 payouts/s | 240,000: met |
| A node's peak resident memory, with its mapped files | 548 MiB | 512 MiB without those files: not shown here |
| The sum of a pay run of a million payouts, 50 times, in the second run | Median 41 ms, and 106 ms at worst | 100 ms: met in 49 of 50 |

No payout failed, was left `uncertain` or `unresolved`, or reached the bank twice. Release 0.3.0 or an earlier one took 28 s for the region, used 2.5 cores a shard, and delivered 127,000 payouts/s.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Sizing

These cores are for 300 payouts and 5,000 reads a second on each shard, in vCPUs of an AMD EPYC virtual machine. They are from four shards on one
machine. At ten times the payouts, 40 shards on separate machines used 2 cores each in all.

| Process | Cores in use | Cores to provide |
|---|---|---|
| Router | 0.6 for each 10,000 requests a second | One event loop (`api_loop_count`) for each 10,000 requests a second, one core for each loop, and two more |
| Primary | 0.3 | 4, which the nodes of up to five shards can share. A failover or a catch-up uses them. |
| The follower that answers the reads | 0.2 | The same, because any node can take any role |
| Another follower | 0.05 | The same |
| Witness | 0.05 for each shard | 2 for ten shards |
| The gateway that sends | 0.2 for four shards | 4 |
| Coordinator | 0.03 | 1 |

Prefer few routers with busy loops, because they batch better. For 40 shards, run four routers in each region, each with 7
loops on 9 cores. Three of them can then carry the whole load.

| Resource of a node | Size |
|---|---|
| Memory | 1 GiB, whatever its history, and up to 45 bytes for each account. Add at least 2 GiB for the page cache, also to a container's limit. The resident size that `top` shows includes mapped files, which are part of that cache. |
| State | About 325 bytes for each payout with a UUID as its key and no metadata, and 140 more on the home shard if it is in a pay run: 47 GB for 100 million. Accounts and recent payouts take up to 1 GB more. |
| Disk | Twice the state, for a snapshot, and 10 GB for the log: 105 GB for 100 million payouts |
