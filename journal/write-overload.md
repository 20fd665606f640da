# Writes far above a primary's rate

## Problem

Two runs that offered 20,000 payouts a second to a starved cluster [acknowledged only 350 and 30](front-end-cpu.md#what-stands-in-the-way). This reproduces it on two shared vCPUs:

```sh
taskset -c 0-1 bin/payoutdb bench load --shards 1 --reads-per-shard 0 --payouts-per-shard 20000 --batch-fraction 1 --batch-size 100 --warm-up 0 --duration 50
```

In 25 s, commit f384d79d acknowledged 432 payouts a second, and none from the 16th second to the 58th. It still stored 148,407, of which 23,781 were never acknowledged.

## Cause

Each router loop had up to 8,000 claims and 8,000 payouts in flight, whatever the primary's rate. At 1,000 payouts a second, the primary's queue was then longer than `write_timeout_ms`.
So it committed writes that had timed out, and each timeout made room for another. Every message was also sent again after 1 to 2 s, and the primary handled those copies too.
The routers admitted 30,000 writes for each loop, and refused most of them only after 10 s.

I first suspected the starved generator. But a model primary in virtual time, which takes 500 payouts a second, acknowledged **none** at ten times that load (`WriteCongestionTest`).

## Options

| Option | Result |
|---|---|
| Smaller fixed windows | Rejected by reasoning. A bulk load over a long round trip needs the large ones, and a slower primary would still collapse. |
| No new message while one is overdue | Rejected by reasoning. The whole window leaves again after each drain, and one lost message stops the channel. |
| A deadline in each write, at which the primary drops it | Not built. It changes the protocol, and a full queue then still delivers each write just before its deadline. |
| **A congestion window in each `WriteChannel`** | Chosen |

A reply that took over 1 s sets the window to the writes that were ahead of it, divided by its delay in seconds, and to at least 250. Replies within 0.5 s double it once in each round trip. A message to a candidate is no sample, so a failover's hold does not shrink it.

While writes wait for the window and the replies take 0.5 s or more, the router admits only five windows, which is half of `write_timeout_ms`. It refuses the rest at once, before their claims. A resend then waits for twice the last delay, up to 4 s.

## Results

The model acknowledges over 80% of its rate, and over 99% of its refusals are immediate. The real clusters ran side by side on a machine with a load average of about 200, so their capacity varied, and the starved generator offered only 2,300 to 4,100 new payouts a second beside its retries. Each row is one pair of runs.

| Case | Acknowledged a second, before; after | Seconds without an acknowledgement, of the last 30 | Writes refused as `shard_unavailable`, which includes timeouts |
|---|---|---|---|
| The command above | 2,330; 2,774 | 3; 0 | 90,354; 4,800 |
| With `--router-loops 4`, and all five nodes on one of the two vCPUs | 1,206; 2,036 | 10; 1 | 95,728; 28,501 |

In the second row, the run without the window acknowledged 100 payouts in its last 10 s.

**The first 10 to 20 s of an overload are still slow,** because the windows begin at their largest size. A slow start after an idle time would help, and would cost every bulk load three round trips. It was not built.

A third run with the window had the second row's options and no partner. It acknowledged 1,186 payouts a second, had a switchover for slowness, and **failed the check of P4:** 5,000 payouts reached the bank too late. The five that it lists arrived 686 ms after the promotion, where the check allows 500 ms for a request in flight.
The bank shared the two starved vCPUs, and the new primary's fence had ended before the promotion's time, so I infer that the bank read them late. Nobody was paid twice.

## A halt that these runs found

Three clusters did not start, because a router halted. It had got no processor for over 7 s during a round of health queries, so that even its own report counted as too old, and the assessment requires one. Its own report now always counts.

## Pay runs

A load of 12,000 rows a second [had collapsed to 5,300](pay-run-cost.md#overload), and the gain of `AdmissionWindows` was not measured. Two clusters on halves of 32 idle vCPUs now took 12,026 and 12,040 a second for 25 s, after 15 s of warm-up. They refused none, the p99 was 148 and 156 ms, and both passed the history check.
The primary's loop was 52 to 54% busy. They had the congestion window too, and the collapse had happened on a busy host, so this does not isolate either change.
