# The second replication path

## Problem

A failover's time grows with its gap, and a gap grows while the primary's stream is slow. With the link between the regions cut, the standby received nothing, although the third site's witness had every record and
was reachable.

## Options

| Option | Verdict |
|---|---|
| Run the catch-up of a suspicion again and again | Rejected. It surveys three witnesses for each round, stores uncommitted tails, and uses the connections that a failover needs. A stall of replication could then not block it without blocking the failover's copy. |
| Witnesses always push to the followers of their site | Rejected. It adds cost to every ordinary payout, and every record would need a confirmation before it counts as received. |
| **The follower sends its ordinary fetch to a witness, while it lags** | Chosen. The fetch uses the replication connection, so `stall-replication` blocks it with no new fault, and the simulation's checks of replicated chunks apply. |

## When it runs

The age of the last reply is no signal, because an idle primary holds a fetch for up to 750 ms. Each announcement has the committed position, so a follower lags if it lacks one after 300 ms. It also uses the path while
it hears no announcement. A healthy follower therefore sends nothing.

A round ends when the follower has reached the witness's committed position. The primary's stream then gets the next 300 ms, so no rule is needed for the way back. During a round the primary's replies are stale, and the follower
asks it for no more chunks until the round ends.

## What a witness may serve

| Rule | Without it |
|---|---|
| Only up to its committed position, which the append that told it had matched | A follower applies a tail that the next epoch discards. |
| Only whole chunks | A payout without a body looks sendable, and is in no ledger. So in evidence-only mode only the primary's site can serve. |
| Only while it hears an active primary | Under a cut, the follower stays with its own site's witness, which is cut off too. In a failover, replicas compete with the candidate for that witness. |
| Only if no forced epoch follows the primary that the follower knows, and never in place of the follower's own tail | Records that the salvage needs are archived before it has read them. |

The chunks lie after the replay point until the primary [confirms them](received-records.md). With only the stream stalled, that takes one report. With the regions cut it never happens, so the next ledger lists the
whole time of the cut, although nothing is left to copy or apply. Passing the confirmation through a witness would shrink that ledger, and was not built.

## What failed

- **A node of another cluster followed the log.** Its data was of release 0.3.0, whose epochs have no ID, and its last record had the same epoch and position as the witness's base. A primary compares a hash of the epochs, which a witness lacks. An existing
  scenario found it. The path now needs a last record with an epoch ID.
- **The first draft fsynced the replay point, and then stored the chunks.** A confirmation in between can clear that replay point. Chunks are now stored with it, and committed after the fsync. This was found by reading.
- **A witness counted as hearing the primary for a quarter of the failure timeout.** With a long timeout, a follower stayed that long with a witness that was cut off. The limit is now three heartbeats.
- **Twelve scenarios assumed that only nodes replicate,** for example that a lagging follower needs a snapshot. Ten still block the second path, with their assertions unchanged.

## Its rate

Three of those twelve scenarios had failed at their limits, and not in their set-up. Two showed defects.

**A standby whose replies were held got the same records ten times,** because each timeout asked the next witness for them. A witness now gets a probe without chunks first, as the primary does after a timeout.
That costs one round trip for each change of the source.

**A catch-up from a witness was not [paced](catch-up-pacing.md).**

| Option | Verdict |
|---|---|
| The witness paces | Rejected. It does not know what the primary delivers, so the two rates would add up. |
| No fetch from a witness while the primary's stream makes progress | Rejected. A stream that is slower than the log's growth makes progress too. |
| **The follower paces, and counts the chunks of both paths** | Chosen. Announcements carry the position and the payout count, so it computes the primary's minimum rate with the same code. A witness only fills up to that rate. |

The follower knows no commit times, so this rate does not rise. A follower that hears no primary is not paced: it has no current rate, and what it lacks may become a gap. A failover's copy uses other requests, and has no limit.

**A switchover held writes for 750 to 875 ms instead of at most 700,** with every reply to a fetch delayed by 400 ms. We suspected that the two paths overtook each other. A trace showed the offered end arriving on time, and the
candidate then waiting for its own site's witness. The simulated network keeps one order for a whole link, so that witness's delayed reply also delayed its replies to the seal and to the gap's copy. The real transport has a
connection for each of the three. So that scenario still blocks the second path, and a second one, with the same limits, delays only the replication connections. Two changes of the product were rejected. Stopping the path
at an offer would fail a switchover whose stream is stalled. Ordering every simulated link by connection would change the history of every seed.

## Costs

- Only a primary lets a follower trim, so its journal and index grow during a cut. The path stops at a million index entries, or at half of the disk.
- A witness serves one reply of at most 2 MiB in each turn, and other threads read and encrypt it. The effect on commits under load was not measured.
- One reply is in flight, so the third site delivers at most about 30 MB/s, or 80,000 payouts a second, by calculation.

## Results

In the simulation the standby has each payout within 1 s of its acknowledgement, with the regions cut or only the stream stalled. Seven mutants of the rules above are caught.

On real processes, `FalseFailoverIT` cuts the regions, waits for the standby to reach the primary's position, destroys east, and finds the payroll in the ledger. One more run had 2,000 payouts a second on a shared machine, at a load
average near 100, and kept every promise. It compared the two nodes' gauges, which are refreshed only once a second. The lag was at most 0.5 s before the cut, and 1.6 s in the 18 s after it, with a median of 0.08 s. That run had a
failure timeout of 3 s and preceded the limit of three heartbeats. It shows that the path works, and is too coarse to show the 1 s.

## After a snapshot

A random seed refused writes for over 60 s. Three nodes of one region loaded snapshots for 33 s while the witnesses were full, and the primary changed meanwhile. The new primary had trimmed the log after
those snapshots, so each node began a second one, although the witnesses had kept every record for that region. A node that has just installed a snapshot now starts no other while a witness advances its log, or for 1.5 s.
The seed then passed. Trying the witness before every snapshot was not built: it would delay each new node, whose records no witness has.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The second replication path

Followers fetch the log from the primary. If a follower lacks a position 300 ms after the primary announced it, or does not hear the primary, it also fetches from the nearest witness
that does. So while only the link between the regions is cut, the standby stays within a second of the primary, through the third site. The code is in `replication.WitnessFetcher`.

A witness serves only committed chunks that have their bodies, and only while the primary is active. They count as received once the primary confirms them, so
during such a cut `payouts_at_risk` and the next ledger still grow. A follower cannot trim its log without the primary. It stops using this path at a million chunks, which take about two hours at full load, or
when its journal is larger than its free disk space. A follower that has not heard a primary since its start does not use it.
