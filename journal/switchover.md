# Switchovers that nobody notices

## Problem

After one machine's loss, acknowledgements took 279 ms instead of 40 until an operator switched back. SIGTERM caused a failover, which stops payments under
manual sign-off. Both need an automatic switchover, and the existing one was unfit for that. It stopped writes first, and then waited for a report that
the target sends every 200 ms, after an fsync. With a stalled target it stopped writes for 3 s, and achieved nothing.

## Design

| Change | What it removes from the time without writes, calculated |
|---|---|
| Probe the target first, which also makes it survey the witnesses and coordinators | The survey's round trip, and the whole stop for a target that is not ready |
| The offer names the end position, and the target decides when it has reached it | Up to 200 ms for the report, and a round trip |
| The primary sends the last chunks unasked | Up to a round trip of the fetch cycle |
| The coordinator [forwards the seal](exit-verdict.md) | A round trip to the second witness |

The changes were not timed one by one. The roofline of a return is 131 ms: 60 to commit the tail, 35 to deliver it, 24 for the epoch and the seal, and 12 for the
epoch start.

**A delayed offer.** The first idea was that the target refuses an offer if the log's end has moved. But the end moves in most switchovers under load, because the outcomes
of sent batches keep arriving. Freezing every kind of append would have put a check into each of them. What matters is that no *payout* follows. So the offer has a deadline on the
target's own clock, computed from its probe reply, and the primary stays stopped for 2 s beyond it. A wrong clock rate costs a ledger with entries, and no safety.

**A second candidate.** In the random simulation, a stopping primary made its offer while another node was sealing the witnesses. The target deposed that node 13 ms after its promotion,
and the "switchover" had a payout in its gap. The target now waits while another candidate has recently taken its epoch or reached a witness. Refusing whenever a later epoch exists was no option, because one abandoned
epoch at the coordinator would block every switchover. A survey can be stale, so the race remains, and the epoch start then records a failover.

**SIGTERM.** The target is in the primary's own site if possible, so that latency stays the same and no return follows. Each stopping follower sends a last report, and
the primary waits 250 ms for those. Otherwise the stop of a whole cluster would wait for dead followers, or promote one that is about to exit.

**The return's delay** is 15 s. Latency must be back within 30 s, and the new primary's code is cold at first. A shorter delay would mix the return with the followers' catch-up.
The backoff is computed from the epoch starts, so it needs no record of its own. The target checks the preferred site against its own topology file, because two
differing files would otherwise pass the role back and forth.

## Measurements

`bench return`, `bench switchover` and `bench rolling-restart` ran side by side on one idle 32-core machine, each with one shard at 300 payouts and 5,000 reads a second, without
preloaded accounts. The commit was `72123dac`. The figure is the longest time between two acknowledgements, in ms.

| Move | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Return, to a node that was never the primary | 191 | 200 | 187 |
| SIGTERM, to such a node in the same site | 211 | 209 | 211 |
| SIGTERM, to a node that has just restarted | 244 | 251 | 284 |
| Operator's, to east: least and most of 5 | 98, 148 | 98, 141 | 96, 130 |
| Operator's, to west: the first | 493 | 511 | 488 |
| The same: least and most of the next 4 | 299, 360 | 301, 374 | 294, 364 |

The figure includes the change of the normal latency, which was 45 ms with the primary in east and 141 ms in west. So it overstates a move to west by about 96 ms, and
understates a move to east by as much. The slowest write during a return took 334 to 365 ms.

What remains is mostly cold code: a node's first promotion costs 130 to 210 ms more than its later ones. On a machine with a load average of 70, the SIGTERM rows took 467 and 479 ms.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A switchover

1. The primary probes the target, and goes on writing. The target must complete a write at the coordinators, reach a seal quorum, and lag by at most
   1.5 s, or by 250 ms for a return. Otherwise the switchover is refused after 2.5 s, and no write has waited.
2. The primary stops taking writes, and sends the target the end of its log. Routers hold new writes.
3. The target takes the next epoch once it has applied that end, and then gets the held writes.

The target must accept the offer within 2 s, and the old primary resumes its writes after 4 s. So a switchover's ledger has payouts only if the target's candidacy
stalls for over 2 s, or if the old primary's data is damaged.

A target waits while it knows of another live candidate. If it deposes a candidate that it had not heard of, its ledger records a failover, because that
candidate may have accepted writes.

### SIGTERM

Before it stops, a primary offers its role to each follower in turn. It prefers healthy followers, and among them those in its own site. If none has
taken it after 15 s, the primary stops anyway, and a failover follows. When all of a shard's nodes get the signal together, they
stop at once.

The runbook has the steps of a rolling restart.

### The return

A shard's **preferred site** is the site of its first node in the topology. Acknowledgements are usually slower in the other region,
so the role returns by itself once all of these hold:

- The primary is not pinned, and has had its role for `return_delay_ms`.
- Every ledger is signed off, all three witnesses are readmitted, and no read of the bank's log after a short outage is under way.
- The preferred site is not declared lost, and has a node that is healthy, current and not in quarantine.

A return has failed if a fault moves the role again within 10 minutes. Each consecutive failure doubles the delay, up to 128 times. The count
comes from the shard's log, so it survives restarts. An operator's promotion resets it.

Until the return, a note in `status` says what the shard waits for. `GET /v1/shards` has the same text in `placement.return_blocker`.
