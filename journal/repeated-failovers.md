# Failovers after a failover

## Problem

In a region's loss with 40 shards and gaps of 500,000, 12 shards failed over again 27 to 62 s later. The surviving machines were 5% idle, and their hosts stole up to 60% of the CPU time.
Each shard had one follower left, which was still catching up. So a stall of 1.5 to 2.7 s became a recovery of 2 to 9 s, on a machine that was as busy.

- **Wrong guess: full collections.** Of 13 heartbeats that took over 1.4 s, one had a full collection, and one more had young ones of 0.56 s in all.
- In the three cases that were read in detail, the candidacy began 1.48, 1.66 and 2.66 s after the last completed heartbeat. A silent primary is replaced after 1.27 s, so these were probably still sending. The witnesses log no message times.

## Options

| Option | Verdict |
|---|---|
| A longer timeout after any failover | Rejected [earlier](exit-verdict.md#damping), because it slows a second real death. |
| Start every candidacy only when the catch-up is nearly done | Not built. The replicas would see no candidate, and copy the same gap after their backoff. Routers would see no progress. |
| **While the primary still sends, add the time that the follower's own gap would take** | Chosen |

A witness now says whether it has had any message within the failure timeout, so a real death is detected as before. The standby applies its gap during the wait, and its estimate falls meanwhile.
So a stuck disk costs only the seal's round trips more, which no longer overlap the gap. A replica does not catch up, and waits for its whole estimate, at most 10 s.

The default rate of 200,000 positions a second is about what those machines reached. By that estimate, the three cases would have waited 1 to 4 s longer, and their primaries were back within 0.7 s.
A follower with a small gap still replaces such a primary, which is then cheap.

`LaggingSuccessorTest` has the three cases. The next run with 40 shards had no repeated failover, but it had other changes too, and recovered in half the time.
