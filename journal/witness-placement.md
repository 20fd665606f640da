# Witness placement, against waiting for the standby

## Problem

Whatever must be listed after a region's loss has to leave the region before the acknowledgement. [witnesses.md](witnesses.md)
chose three sites by argument. This entry measures what that costs, and what the two alternatives give instead.

## Method

`tools/simulate experiment witness-placement`: the production code in virtual time, with 4 shards, 1,200 single payouts a
second for 5 s (Poisson arrivals, new keys, 5% on hot accounts), and three seeds. The site delays are exact (east to west
70 ms, east to central 12 ms, west to central 60 ms). An fsync takes up to 2 ms, and one in a hundred ten times as long.
Computation takes no time, so these are the protocol's latencies, without any machine's noise. They were not confirmed
on real processes.

Both witness layouts are supported configurations. Waiting for the standby is commit `b3c7495`, reverted by the next one.
It holds each reply until the standby has reported an fsync of that commit, and the standby reports after every fetch.

## Latency and availability

Acknowledgement in ms, median / p99, worst of the three seeds. The client and the primaries are in east unless stated.

| Case | Three sites | One region | Standby, with witnesses in one region | Standby, with three sites |
|---|---|---|---|---|
| Healthy | 33 / 50 | 9 / 26 | 260 / 319 | 269 / 327 |
| Client in west | 173 / 190 | 149 / 167 | 416 / 488 | 422 / 488 |
| Client and primaries in west | 129 / 141 | 148 / 156 | 420 / 489 | 335 / 408 |
| Replication to west stalled | 33 / 50 | 9 / 25 | **none acknowledged** | **none** |
| East and west cut apart | 33 / 50 | 9 / 26 | **none** | **none** |
| Third site lost | 149 / 165 | 9 / 26 | 260 / 318 | 412 / 494 |
| East cut off from both | **none in east**, because its primaries cannot commit | 9 / 26 | **none** | **none** |

Every other cell acknowledged all of its about 6,000 payouts.

The experiment is slower than a synchronous standby has to be. It commits first, and its follower pulls, so each of the
two commits waits on average 35 ms for the next fetch. A standby that is pushed uncommitted records would cost one round
trip to west for each commit. The three-site layout without its third site does exactly that, so 149 / 165 ms is the fair
figure: still 4.5 times the default, and still unavailable whenever the standby is.

## After east is destroyed under load

Acknowledged payouts by what the new primaries list, in each of the three seeds. Replication to west was stalled for the
last 5 s.

| | Three sites | One region | Standby |
|---|---|---|---|
| Acknowledged | 7,055, 7,273, 7,090 | 7,074, 7,301, 7,118 | about 1,000: none during the stall |
| On the new primary | 1,105, 1,107, 1,104 | 1,170, 1,179, 1,163 | all |
| Reconstructed from a receipt, or recovered | 5,920, 6,120, 5,956 | 5,887, 6,095, 5,943 | 0 |
| Listed as unresolved, with key, account and amount | 30, 46, 30 | 0 | 0 |
| **Listed nowhere** | **0** | **17, 27, 12** | **0** |
| Signed off | by itself, after 2.5 s | by an operator, after a forced failover | as its witness layout |

Without the stall, one region still loses 12, 14 and 14 without a trace, and three sites list 32, 46 and 40 as unresolved.
Both are the payouts that were acknowledged and not yet handed to a gateway. The count is small only because the bank kept
up. It would grow with a backlog in the outbox, which was not run here.

## Decision

Three sites stay the default. They are the only design that both keeps acknowledging through replication lag and names
every acknowledged payout afterwards. The price is 24 ms on each acknowledgement.

- The p99 of 50 ms leaves nothing for computation under a goal of 50 ms. About 15 ms of it is the simulated disk's slow
  fsyncs; 24 ms is distance, which only [overlapping the two commits](claim-overlap.md) could shorten.
- The 33 ms depend on the third site being near. Losing it, or running from west, costs 100 ms or more. The time to the bank's
  request then rises from 75 ms to about 340 or 290 ms, which misses the goal of 250 ms.
- With witnesses in one region, west primaries are slower than with three sites, because every commit crosses to east.
  That layout needs a failback, or its witnesses moved, after a switchover.
