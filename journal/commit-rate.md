# The commit rate

## Problem

At the target load of 300 payouts a second, nearly every record had a round of its own. We counted each thread's time and wake-ups in `/proc/PID/task/*/schedstat`:
one local shard with its own witnesses, single payouts, 1,000 reads a second, at commit `2db8e14` and a load average near 40.

| Process | Thread | Millicores | Wake-ups a second |
|---|---|---|---|
| Primary | Event loop | 224 | 1,524 |
| | Journal writer | 65 | 1,053 |
| Each witness | Event loop | 66 | 660 |
| | Journal writer | 56 | 1,000 |
| Sending gateway | Event loop | 56 | 399 |
| Each idle gateway | Event loop | 26 | 251 |

Every row costs 55 to 150 µs a wake-up, whatever it does. An fsync blocks its thread about three times. So the roofline of this load is
the number of rounds, and not the work for each payout.

## Changes

**A longer interval (kept).** Four local shards at the target load, in cores a shard without the compiler, one run each on a busy machine:

| `group_commit_interval_ms` | 3 | 10 | 16 |
|---|---|---|---|
| Cores a shard | 1.38 | 1.2 | 1.03 |

A payout needs two commits, so by calculation each millisecond adds one to the median acknowledgement, and up to two to a batch's. A read with a budget of 0
waits for the next round too, on average half as long. We chose 8 ms, which should cost them 5 ms and 2.5 ms.

Two cases no longer wait at all. A quiet shard saves up two intervals, so a failover's commits and a lone payout go at once. A full chunk does too, so
that a bulk load's window is not slowed.

**An idle gateway ticks every 25 ms instead of 5 (kept).** A message ends that interval at the time of the next short tick. Its wake-ups fell from 251 to 106 a second,
but its loop's time did not: 26 millicores before, and 25 to 29 after, on a busier machine. The first version let a backlog's first pulls exceed their
burst, because the credit was charged before its delayed refill.

**A batch of under 100 payouts delays the next pull to 75 ms (kept).** That should leave a third to a half of the pulls, handovers and reports, and add about 20 ms to the way
to the bank. It does not apply in an epoch's first 3 s. It was not measured by itself.

## Not built

- **A late fsync and reply at the farthest witness.** It would still get each record at once, so a failover would lose nothing. But it is the quorum's
  spare when a near witness stalls, and such stalls are the acknowledgement's tail. Each would take about 25 ms longer, to save at most a third of
  the witnesses' time, which is 0.1 of a shard's 2.5 cores when ten shards share them.
- **The fsync on a witness's own loop.** It saves two of seven wake-ups, but a slow disk would then delay write grants and failure detection.
- **Fewer fetches.** Reads with a token or a small budget trigger fetches anyway, and the other region's followers are limited by their round trip.

## A payroll's burst

While 50,000 payouts were submitted, the other payouts' median acknowledgement had doubled since 0.3.0, from about 350 to about 600 ms.
The payroll keeps 16,000 payouts in flight, and both the router and the primary served requests in order. So every single payout waited
for those 16,000: 470 ms at 34,000 a second, and 570 ms at 28,000. We looked for a new stall or a larger window in the generator, and found neither.
The median of that phase also mixes delayed payouts with prompt ones, which probably explains the rest.

The rate had fallen because a payout costs more. The primary's profile has no single new item: the second hash is 1%, and following the bank's log about 5%.
Its largest item is older. RocksDB's gets, nearly all of absent keys, take 29% of the loop.

Requests of up to 100 payouts now have their own queue in both places, and a reserve in the router's window. That alone would only move the queue into the
log, where nothing can overtake. So the primary also takes no large request while 1,000 committed records are unapplied.

The gain was not measured by itself. Our attempt ran at a load average of 147.

## A backlog's delivery

The primary scanned each entry of the pending index twice, and read each account on its loop: 143 and 135 of about 930 samples of delivery. It now scans once, and other
threads read the accounts while the outcome commits.

**That gained nothing measurable.** Alternating runs of `bench drain` on an idle machine, in payouts a second:

| Commit | Runs | Median | CPU seconds of a whole run |
|---|---|---|---|
| `1ccdbda` | 81,703; 91,586; 89,523 | 89,523 | 943 to 1,079 |
| `365102e`, with many other changes | 90,253; 89,399; 104,830 | 90,253 | 1,091 to 1,171 |

We had taken the primary's loop for the limit. But 19 to 21 of the 32 vCPUs were busy on average, start-up included. Fifteen nodes each read, rewrite and compact every
row of the backlog, so the limit is probably their total cost. On separate machines a primary's loop was half idle at 24,000 payouts a second, beside about one core of
other threads.
