# Batch size and send timing, against a gateway's crash

## Problem

A batch names the one gateway incarnation that may send it. If that gateway crashes, nobody can attest what it had
written. Payouts that reached the bank settle by themselves from a lookup. Those that did not stay `uncertain` until an
operator settles them. The requirement is that a crash leaves at most one pull cycle of its traffic in that state.

## Method

`tools/simulate experiment send-timing`: the production code in virtual time, 40 shards, 12,000 payouts a second, and a
provider that takes 100 requests a second of 1,000 payouts and answers in 10 to 60 ms. The sending gateway crashes at a
random instant, and stays down. Commit `d53a2d6`, reverted by the next one, selects the variants by system properties.
They were measured before the change described under "Two batches".

*Without outcome* is what is shown as uncertain at first. *Never sent* is what stays so. In all 87 runs that were compared, the
payouts without a receipt 8 s later were exactly those never sent.

| Variant | Crashes | Request to first byte, ms, median / p99 of the worst run | Without outcome, median / worst | Never sent, median / worst | Most unsent batches of a shard |
|---|---|---|---|---|---|
| Pull every 25 ms, send at once | 10 | 79 / 108 | 800 / 1,137 | 372 / 635 | 2 |
| Pull every 5 ms | 5 | the same | 780 / 885 | 340 / 635 | 2 |
| Pull every 100 ms | 5 | 111 / 169 | 1,180 / 1,236 | 0 / 1,043 | 1 |
| Pull every 250 ms | 5 | 181 / 316 | 1,502 / 2,232 | 0 / 1,502 | 1 |
| Wait 50 ms for a fuller request | 5 | 106 / 149 | 1,083 / 1,464 | 721 / 964 | 3 |
| Wait 200 ms for a fuller request | 5 | 121 / 183 | 1,331 / 1,639 | 639 / 1,331 | 4 |
| Requests of at most 200 | 5 | 82 / 123 | 726 / 823 | 342 / 395 | 2 |
| Requests of at most 5,000 | 5 | 79 / 107 | 780 / 885 | 340 / 635 | 2 |
| **25 ms, and only after the last batch is written** | 10 | 84 / 118 | 846 / 1,012 | 437 / 557 | **1** |

- A 5 ms interval gave the same runs as 25 ms, seed for seed. A cycle is a round trip to the primary and a commit, about
  30 ms, and a quiet shard has one pull open.
- The request size hardly matters at this load, because a batch is whatever arrived in one cycle.
- A longer interval is a gamble, not a gain. Most crashes fall between two pulls and leave nothing; the others leave the
  whole interval. The worst case and the latency both grow.
- Waiting inside the gateway is the worst way to fill requests. Payouts should wait in the outbox, where a crash costs
  nothing.

## Two batches

The requirement did not hold. A gateway sent its next pull in the same tick in which it began to write the last batch, or
earlier while it waited for a permit. A crash then lost that batch, and the primary answered the open pull with another.
The worst of 10 crashes left 635 payouts, or 53 ms of traffic, against a cycle of 30 ms.

Since commit `f8fe02e`, a quiet shard is pulled only after its last batch has gone to the adapter; its parent has the
earlier design. In 10 crashes with 40 shards and 60 with 4, no shard had more than one unsent batch. It lengthens the cycle
by one 5 ms tick, so the median crash leaves 17% more, and the worst one 12% less (with 4 shards: 38 to 42, and 78 to 79).
It was kept for the bound. The primary closes a batch when the pull arrives, so a batch that follows a delay holds more than the
average cycle's traffic.

## What holds now

| Load | Never sent, median / worst of the crashes |
|---|---|
| 40 shards at 300 a second | 437 / 557: one batch a shard, 36 to 46 ms of traffic |
| One shard at 12,000 a second (5 crashes) | 441 / 470: one batch |
| Draining a backlog of 36,000 (5 crashes) | 2,204 / 3,200: one batch a shard; 6,518 were without an outcome at first |

The bound of one batch is not absolute:

- A shard with a backlog has up to 16 pulls open, by design ([gateway-sending.md](gateway-sending.md)). What limits it then is
  one round trip of pulls plus the gateway's queue of 0.1 s. None of these runs crashed with more than one unsent.
- The real adapter may hold up to 4 requests unwritten on a starved machine. The simulated one writes within 2 ms.
- Counting the payouts that settle by themselves, about 70 ms of traffic is uncertain at first: the cycle, and the bank's
  time to answer.
