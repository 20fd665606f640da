# Degraded primaries

## Problem

Release 0.3.0 failed over only from a primary that was silent at the witnesses. On separate machines, a primary with a disk of 40
operations a second raised the median acknowledgement from 45 to 668 ms while `status` said OK. One that no gateway reached paid nobody
for as long as the cut lasted. [Slow machines and partial partitions](../docs/primary-role.md#slow-machines-and-partial-partitions) has the resulting rules.

## How to measure slowness

| Option | Result |
|---|---|
| Count heartbeats at the witnesses, and call under 40% slow. This was the first design. | Not built again. Heartbeats are 100 ms apart, so the count falls under 40% only when a commit takes over 200 ms. A tenth of the CPU time, or an fsync of 60 ms, would never count. |
| Let the primary judge its own fsyncs | Not built. It cannot tell its own network from the witnesses', or a fault from overload. |
| **Count the fast heartbeats.** The primary reports each one's duration, and a follower compares that with a probe of its own through the same path. | Chosen. It needs no baseline, and a slow witness slows the probe too. It costs each follower two fsyncs and six queries a second. |

## Thresholds

`tools/simulate experiment slow-primary`, in virtual time, with 5 runs for each cell. A time is the worst one until the new epoch's start is
committed, and means that all 5 runs promoted.

| Fault | 1,000 ms | 2,000 ms | 3,000 ms | **4,200 ms** | 6,000 ms |
|---|---|---|---|---|---|
| Fsync 30 ms slower | none | none | none | none | none |
| Fsync 60 ms slower | 2.5 s | 3.3 s | 4.4 s | 5.6 s | 7.5 s |
| Fsync 200 ms slower | 2.7 s | 3.6 s | 4.6 s | 5.9 s | 7.8 s |
| Network 300 ms slower | 3.4 s | 4.3 s | 5.3 s | 6.5 s | 8.5 s |
| A tenth of the CPU time | 2.7 s | 3.5 s | 4.5 s | 5.8 s | 7.7 s |
| Needless moves: network slow for 2 s | 5 | 0 | 0 | 0 | 0 |
| Needless moves: network slow for 4 s | 5 | 5 | 5 | 0 | 0 |
| Needless moves: a pause of 950 ms in every 2 s | 0 | 0 | 0 | 0 | 0 |

The columns are values of `slow_primary_timeout_ms`. Only 4,200 both ignores a fault of 4 s and recovers within 8 s. The timeout is
most of the reaction time. The rest is the heartbeat window, a probe interval, and the messages of the switchover through the slow primary.

| Other threshold | What happened |
|---|---|
| 6 fast heartbeats of 10 | It promoted in the existing test of repeated 999 ms pauses with 500 ms between them, in all 3 seeds. 4 of 10 does not. |
| A hot shard is one with over 5,000 records a second | A bulk load of 8 KiB payouts on one shard, at a load average of 70, was failed over. Bytes now count too. |
| The last second's rate shows whether a shard is hot | The same bulk load, at a load average near 170, was failed over twice, which stopped writes for 6 s and 21 s. Its mean rate was over the limit, so it must have had several quiet seconds in succession. The mean of the last 30 s now counts too. |
| A cut lasts 2 s | No other value was tried. TCP's backoff ends an outage of just under 1 s only after 1.4 s. |

## Relay or move, when routers are cut off

A relay through a gateway acknowledges again after 0.9 to 1.1 s. A move needs the 2 s timeout, and takes 2.7 to 3.0 s, as measured for a cut
from the gateways. But relayed writes are slower: on separate machines the median was 66 ms instead of 47. So the relay serves first,
and the role moves if the cut lasts 10 s.

## What went wrong

- **A healing partition caused a promotion.** The router in west had a long silence to report, and the followers became eligible a moment
  before the primary's answer reached it. Silence now counts only while the observer has reached the follower, and a follower
  that was blocked waits 4.2 s more.
- **Followers that were cut off together with the primary looked eligible,** because they lacked no gateway that the primary had. The other
  region then waited two ranks. The primary now compares its followers' connectivity.
- **Distance looked like slowness,** twice: a follower in west was never eligible, and a healthy primary in west could make a slow one in east
  look like general overload.
- **`status` named the new primary as degraded** for one assessment, in 8 of the 20 moves on separate machines. A follower kept its finding
  until its next probe.
- **A read penalty gained nothing.** One run showed a read p99 of 216 ms with a follower at a tenth of its CPU time, so routers were made to
  avoid a follower for 2 s after a late reply. In three faults each on a shared machine, the p99 was 53 to 58 ms without that, and 57 to 164 ms
  with it, against 46 to 61 ms without a fault. It was not kept.

## Needless moves at 40 shards

At commit 5839e0c, with no faults, 40 shards on 4-vCPU machines had 10 unplanned moves in four minutes, two of them failovers. A cluster of 5 shards had two in its
bulk load. The machines' speeds differ by up to 2x. The logs have each finding, but not the witnesses' statistics, so the causes come from reading the rules against them.

| Moves | When | Cause | Change |
|---|---|---|---|
| 3 | 32 cold routers started | Any one router's silence of 2 s was a cut, and its first handshake counted. One follower asked for the role 0.7 s after the primary became active. | 2 s applies only to an outage. A first handshake gets 10 s more. |
| 3, and 2 at 5 shards | A saturating bulk load | A shard was hot only at three times the others' rate, which no shard has under a uniform load. Near saturation, a somewhat slower machine commits far more slowly than the median. | The load limits are absolute, and the group's median load counts too. |
| 4 | A backlog drained at 425,000 payouts a second | A whole batch is a few log records, so the shards looked nearly idle. | Primaries report their deliveries and reads to the witnesses. |

An earlier read benchmark on a saturated machine had one unplanned promotion, whose logs were lost. Reads were not load then.

| Other option | Why not |
|---|---|
| The peak rate of the last 30 s | One payroll file would delay the move from a slow primary by 30 s, against a goal of 10 s after a burst of 50,000. Half the mean covers the pauses of a sustained load, and discounts one burst. |
| The CPU time of the primary's event loop | Not built. It needs no limit in operations, but it misses a disk that the load saturates, and the simulation has no CPU time. |
| A longer timeout under load | The bulk load lasted 100 s, and another may last hours. |

The limits are about 2.5 and 5 times the peak load that the system is sized for. They and the weight of a read were chosen, not measured.

## Test faults

The server has no test switches, so `cluster fault slow-disk` attaches a Java agent that delays `FileChannel.force`. A device limit would need root.
The real limit of 40 operations a second gave about the same reaction times as the agent's 200 ms.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### When a primary is degraded

| Finding | Condition | It must last |
|---|---|---|
| Slow | Two witnesses find that fewer than 4 of its 10 heartbeats a second are fast. A heartbeat is slow above `slow_commit_ms` (200), or above twice the probe time of a follower in the same site plus 20 ms. | `slow_primary_timeout_ms` (4.2 s). A new primary gets 10 s. |
| Cut from the gateways | No gateway that reaches the bank gets an answer from it | 2 s |
| Cut from a router | A router gets no answer from it | 2 s if no router reaches it, even through a gateway's relay. Otherwise 10 s. A router that has never had its answer waits 10 s more. |

A longer `failure_timeout_ms` lengthens these times too. A heartbeat takes the path of a commit, so it measures the primary's disk,
CPU and network together.

### Which follower takes the role

Twice a second, each follower probes how long its own commits would take: it times an fsync and a round trip to the witnesses. A follower is **eligible** if that probe is fast,
and if it is connected to a gateway and to every router that the primary is connected to. Followers in the primary's site act first, and each further one waits
`candidate_backoff_ms` longer. A cut from routers moves the role to another site only if at least half of the routers are cut off.

The follower asks the primary for a switchover. It starts a failover instead if it is more than 1.5 s behind, or if the switchover takes over
1.5 s. During an **outage**, when the shard acknowledges nothing or pays nobody, it gives the switchover only 0.5 s.

### When nothing moves

| Situation | Reason |
|---|---|
| Most other shards of the witness group are slow too | It is general overload, a slow site or slow witnesses. Primaries with the same host in their address are not compared with each other. |
| The shard's **load** is over 5,000 operations a second, or that of most shards of its witness group is over 2,500 | The load would slow the next primary too. |
| No follower is eligible | A move would gain nothing. |
| The shard has replaced a degraded primary in the last minute, and there is no outage | This **backoff** doubles with each repetition, up to 16 minutes. |
| The cluster uses manual sign-off or evidence-only mode, no switchover is possible, and there is no outage | A failover would stop payments, or could leave payouts unresolved. |

An operation is a log record, a delivered payout, or 8 reads on the primary. A large record counts once for each 200 bytes. The load is the
rate of the last second, or half the mean of the last 30 s if that is more. 300 payouts a second are about 1,000 operations. The limits do not apply while the primary's own
fsyncs take longer than `slow_commit_ms`, and a follower with a fast disk keeps up with the same load.

None of this delays the failover from a silent primary. Two faults are not detected as a degraded primary: an fsync that is only 30 ms slower than normal,
and a link to the routers or gateways that is slow but not cut.

### Quarantine

The old primary is **quarantined** for 10 minutes. That doubles with each repetition, up to 160 minutes. If the role had to leave the
site, all the site's nodes are quarantined. The role does not return to a quarantined node, and such a node is the last choice as
standby. It still replicates and serves reads, and it is promoted if no other node remains.

The quarantine is in the shard's log, so it survives restarts. An operator's switchover to the node ends it, and the backoff too.

### What `status` says

```console
$ bin/payoutdb status
WARNING  node-0-0, node-1-0: Two witnesses see the primary commit slowly. It keeps the role, because most other shards are slow too. Next: ...
WARNING  witness-0-east, witness-0-central: Most of its fsyncs take over 50 ms. Next: Check its disk, and the disk's limit of operations.
```

| Code | Holds when |
|---|---|
| `primary_degraded` | Followers find the primary degraded. The message says who sees that, and why it keeps its role. It is critical during an outage. |
| `node_quarantined` | The node is quarantined. This is a note, with the reason and the remaining time. |
| `process_slow` | Most timers of the process ran over 20 ms late in the last 5 s |
| `disk_slow` | Most of its fsyncs took over 50 ms in the last 5 s |
| `link_slow` | Most of its answers to a router took over 250 ms. If nearly all processes' did, the router is named instead. |
| `link_cut` | The process runs, and the named others have had no connection to it for 3 s |

For each of these codes except `node_quarantined`, the alert `PayoutdbProcessDegraded` names the process at once. Routers send reads to the followers that answer
fastest, so reads avoid a slow one. The SDK avoids a slow router.

### Cut links

Each pair of process kinds was cut for 12 s: in both directions, only from A to B, and only from B to A. A cell with three values has them in that order.
"Followers" are the four of one shard, and each other plural means all processes of that kind. The history check passed, and all
195,188 payouts were acknowledged and paid.

Each figure is one run of `bin/payoutdb bench partial-failure --payouts-per-shard 100 --reads-per-shard 100 --remote-fraction 0.3 --fault cut:A:B`,
or `cut-one-way:A:B`, on two shards and a heavily shared machine. An interruption under 0.75 s counts as none.

| A | B | Interruption of acknowledgements or payments, s | Change of primary | Condition | Reported after, s |
|---|---|---|---|---|---|
| Primary | Followers | None | None | `link_cut` | 7.2, 7.2, 7.3 |
| Primary | Witnesses | 2.1, 3.3, 3.5 | Failover | `link_cut` | 8.5, 6.8, 7.7 |
| Primary | Gateways | 2.7, 2.7, 2.8 | Within the site | `node_quarantined` | 2.9, 2.9, 3.1 |
| Primary | Routers | 1.1, 1.0, 1.1, until a gateway relays | Within the site, after 10 s | `process_unreachable`, then `primary_relayed` | 2.6, 2.6, 1.9 |
| Primary | Coordinators | None | None | `link_cut` | 6.1, 5.8, 5.8 |
| Followers | Followers | None | None | `link_cut` | 6.1 |
| Followers | Witnesses | None | None | `link_cut` | 6.3, 5.9, 6.5 |
| Followers | Gateways | None | None | `link_cut` | 6.7, 6.5, 6.9 |
| Followers | Routers | None | None | `process_unreachable` | 2.2, 2.1, 2.1 |
| Followers | Coordinators | None | None | `link_cut` | 5.7, 6.0, 6.5 |
| Witnesses | Witnesses | None | None | None. They talk only at a start or for a repair. | |
| Witnesses | Gateways | None | None | `gateway_without_recorder` | 6.7, 6.6, 7.9, in a separate run |
| Witnesses | Routers | None | None | `process_unreachable` | 3.3, 3.0, 3.2 |
| Witnesses | Coordinators | None | None | `link_cut` | 5.9, 6.2, 6.3 |
| Gateways | Gateways | None | None | None. They do not talk. | |
| Gateways | Routers | None | None | `process_unreachable` | 1.9, 1.6, 1.7 |
| Gateways | Coordinators | None | None | None | |
| Routers | Routers | None | None | None. They do not talk. | |
| Routers | Coordinators | None | None | `process_unreachable` | 1.6, 1.6, 1.8 |
| Coordinators | Coordinators | None | None | `coordinator_without_quorum` | 3.5, in a separate run |
