# A fair outbox

## The problem

At a bank that takes 1,000 payouts a second, a run of 3 rows waited 56 s behind one of 60,000. New payouts already got half of each batch, but among themselves they were served in order, and the queue held 50,000.

## Options

| Option | Result |
|---|---|
| A stored index of pending payouts by employer and run | Exact after a failover, but every node writes one more entry for each payout, also while it applies a gap. |
| Plain rotation among runs | An urgent run waits one round, which is 92 s behind 276,000 runs at 3,000 payouts a second. |
| A priority flag | Every client would set it. |
| **Turns in memory, in which a new run goes first** | Chosen. It is the rule by which FQ-CoDel favors sparse flows. Nothing is stored. |

A turn is 100 payouts, first among employers and then among their runs. When the queue is full, the largest run gives way, and its payouts are read from the pending index later.
That index still gets its share of each batch, oldest first. A run that is overtaken for 32 batches joins it, because a new run first is otherwise last in, first out.

Payouts that become sendable after their commit, as by a release, take turns in a second queue. So a burst of released runs cannot overtake an urgent one.
At first a payout whose batch had returned went into that queue too, and an urgent run then waited over 30 s in the simulation. Only payouts that had a hold go there now.

## After a failover

The queue is lost with its primary. Rebuilding it before the first batch would add a row read for each pending payout to every failover. So a survey begins 250 ms after the first batch, and only if a backlog is left.
It walks the pending index from its end, 2,000 positions every 10 ms, and queues the runs of at most 100 rows on this shard. A larger run keeps its position in the backlog.

Two things were wrong at first, and a simulated test showed both. The survey also queued 100 rows of each large run, which delayed the small one by their turns. And it ran only once, so it found nothing when the backlog was held for a read of the bank's log.

## Results

Two shards ran on 4 cores of a machine with a load average of about 55. The bank took 10 requests of 100 payouts a second. Times end when the run's last payout reads as paid.

| Case | Backlog | Time |
|---|---|---|
| 3 rows of the large run's employer, of another, and of `default`, twice each | 75,000 to 81,000 | 0.51 to 0.93 s from the submission |
| 6 rows between two large runs in a paused outbox, after both primaries were destroyed | 112,000 | 1.12 s from the first batch, in one run |

No order can serve every small run within 2 s while small runs alone arrive faster than the bank takes them. A payout without a run is served in order with its employer's other such payouts.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Which payouts are next

New payouts get half of each batch. They wait in memory, and take turns of 100: among employers, and then among each one's runs. A new run has the next turn. Beyond 50,000 payouts, the largest run
is dropped from memory, and is read from the pending index, oldest first. After a failover, a background scan of that index finds the small runs. The code is in `outbox.FairQueue` and `outbox.BacklogPoller`.

## During a release

One shard and all other processes ran on 4 cores, at a load average of 110 to 250. It released 100,000 payouts in runs of 5, to a bank that took 60 requests of 100 payouts a second, in 200 ms each.
Three times a second a client submitted a run of 3 rows: of a releasing employer, of `default`, or one that it then approved. Times end at the bank's last receipt of that run. Each build ran once.

| Build | Unapplied release records | Runs decided at once | Slowest acknowledgement | Median of each kind | Slowest | Over 2 s |
|---|---|---|---|---|---|---|
| 141adfbab | 8 | 2,000 | 2.0 s | 0.32 to 0.44 s | 3.65 s | 8 of 73 |
| An intermediate one | 2 | 250 | 1.3 s | 0.41 to 0.46 s | 1.82 s | 0 of 70 |
| aa3b4929c | 2 | 500 | 1.0 s | 0.35 to 0.44 s | 1.69 s | 0 of 70 |

The time went into the acknowledgement, not into the outbox. A run needs several commits in series, and each waited for the release's records. The two limits were lowered together, so the gain of each is unknown.
The releases took 24.8, 23.6 and 23.7 s. `bench payday` without a failover gave 5,658 payouts a second before and 8,733 after, in one noisy pair, so no cost was seen.

A second cause was found by reading. A run that only an approval had held joined the queue of the released runs, where each later one goes first. It now joins the new runs. Its test passed without
that change as long as it paused the outbox, probably because the resume rebuilds the queue. It now drops the gateways' pulls instead.

**A bank with a very low request rate still delays urgent runs.** At 4 requests of 1,000 payouts a second, on aa3b4929c, the medians were 1.1 to 1.3 s, but 32 of 110 runs took over 2 s, and the slowest 24 s. The three gateways returned
8,752 payouts after their deadline, 2,615 unwritten, and 5,030 that the bank had throttled. At 60 requests a second they returned none. A throttled request waits for its verification by design.
The deadlines probably pass because a second gateway starts with 5% of the rate, which is one request in 5 s. That was not confirmed, and is not fixed.

## Listing

On aa3b4929c and the same 4 cores, one shard held 500,000 runs of one row for 20 employers. The first 100 runs of the day took 0.06 to 0.12 s in five requests, and those of one employer 0.01 to 0.02 s. The first 100 held runs took 0.01 to 0.03 s.
