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
