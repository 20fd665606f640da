# Degraded primaries

## Problem

Release 0.3.0 failed over only from a primary that was silent at the witnesses. On separate machines, a primary with a disk of 40
operations a second raised the median acknowledgement from 45 to 668 ms while `status` said OK. One that no gateway reached paid nobody
for as long as the cut lasted. [Slow machines and partial partitions](../docs/partial-failures.md) has the resulting rules.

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
