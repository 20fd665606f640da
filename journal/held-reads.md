# Reads during a failover

## Problem

No request may fail through a primary's death. Writes were held for the next primary, but reads were not. On an idle machine, a crash with a gap of 50,000 refused
about 800 of the default load's reads with `shard_unavailable`, although the shard paid again after 1.06 s. There were three causes:

- A read that was sent to the dead primary waited for its timeout of 2 s, even if the next primary was known after 1 s.
- Once the primary counted as silent, a read that no follower could prove was refused at once.
- The first refusal of a new primary was final.

## Options

| Option | Result |
|---|---|
| A longer `read_timeout_ms` | It removes none of the three causes. |
| Sending reads to the candidate, as writes are | Not built. It saves one round trip, and the candidate would need a second queue. |
| Retrying the followers until the timeout | Rejected. Without a primary they can prove nothing new, and each retry costs up to three queries. |
| **Holding the read in the router** (`HeldReads`) | Chosen. A held read sends nothing, and starts again when a primary answers. |

The limit is that of writes: 5 s, after which a shard counts as down and its reads are refused at once. A budget counts back from the read's arrival, so waiting never makes an answer older than it may be.
A read is not held if a restore blocks it, or if the router reaches the primary only through a gateway. Neither ends soon.

## What failed

The first version took a refusal as `overloaded` to be final. But the router itself causes that overload, by releasing every held read at once. Within 5 s of a failover, a refused read is now tried again after the
usual delay of 200 to 500 ms. The test of that found a second fault: a read kept its random draw for the throttle, so the unlucky 4% were refused on every retry. Each retry now draws again.

With that, no read failed, but the slowest took 2.0 to 2.9 s on an idle machine whose shard paid again after 0.6 s. I had restarted only the reads that waited for the old primary. A lagging follower also waits for it, up to 1.5 s for
a proof, and the router tries three followers 0.6 s apart. By that arithmetic, such a read reaches the new primary after 1.8 s. Now every open read of the shard goes straight to the new primary, and so does a held one.

`ReadPropertyTest` requires that lagging followers answer over 50 reads in a run, so that it cannot pass without that case. One seed fell to 24, because its sessions now wait where they used to be refused and
move on. The run now continues past its 12,000 steps until it has those 50. Its seeds and assertions are the same.

## Result

`bench failover --shards 1 --gap 3000 --warm-up 10 --reads-per-shard 500`, one run each, on a shared machine at a load average of 90:

| Death | Open reads go to the new primary | Paying again | Failed reads | Slowest read |
|---|---|---|---|---|
| Crash | No | 1.25 s | 0 | 3.0 s |
| Silent | No | 2.45 s | 0 | 3.5 s |
| Crash | Yes | 2.38 s | 0 | 3.0 s |
| Silent | Yes | 3.01 s | 0 | 3.2 s |

The failovers' own times are noise here. The slowest read ended 1.0 to 1.75 s after paying again, and now 0.1 to 0.6 s. On the idle machine, the crash with a gap of 50,000 refused no read.
One with 500,000 took over 6 s, which exceeds the limit, and still refused about 2,000.

Two earlier runs with 1,500 reads a second refused most reads as `overloaded`, before the death too:
their routers were starved, and had not finished their warm-up.

## The slowest reads, again

On the idle machine the slowest read still took 2.0 s, although the shard paid after 0.7 s. A trace counted the router's results by node and status, for each 150 ms.

| ms after the death | What the trace showed | Cause | Change |
|---|---|---|---|
| 450 to 750 | The new primary refused 234 reads, and 124 were delayed by 200 to 500 ms. | It gets the held reads when it becomes active, one commit before its ledger's result. | They wait on that primary, for up to 1 s. |
| 1,200 to 1,650 | Arrivals fell from 800 to about 200, because all 1,024 connections were waiting. Two followers then refused 983 reads at once. | A follower waits 1.5 s for a probe if its change filter is live. The new primary answers those probes, but a filter carries nothing across an epoch start. | A follower that has heard of a later epoch counts as lagging, and waits for nothing. |

In the simulation, such a read took 1.3 to 1.6 s before, and now under 0.5 s (`FailoverReadTest`). On the idle machine, the slowest read of a crash with a gap of 50,000 took 0.73 to 0.92 s in five runs, which paid again after 0.56 to 0.73 s.
The two changes were not timed apart. After a silent death it still took 2.5 s, against 1.8 s to paying again, in one run.

## Recoveries of over 5 s

With a gap of a million, 2,272 reads failed because the recovery outlasted the hold. A router now polls the candidate's applied position. While that rises, the shard does not count as down, and a read is held as long as a write, for
`write_timeout_ms`. The limit of 10,000 held reads for each loop is the same. Reads with a large budget were already answered by the followers meanwhile.

The benchmarks' generator gave up on a read after 5 s, and now does after 15 s, as on a write. The SDK waits 20 s.

**What failed.** The first version held every read for 10 s, also without any candidate. An existing test caught that. Then a real recovery of 8 s, on one shared core, still refused 3,079 reads. The held reads had overloaded the new primary for a
second, and the routers' throttle needed 3.5 s more to open, because its limit grew by only an eighth in each 250 ms. After a second without a refusal, the limit now doubles in each 250 ms. With half a second, an overloaded primary got 5% more reads
than its test allows. A similar run then signed off after 8.1 s too, and refused 50 reads as `overloaded`, with the slowest at 11.2 s. So a recovery that ends near `write_timeout_ms` still fails a few. The gap of a million was not repeated for this entry.

## Three shards

An earlier run with three shards had a read p99 of 11.5 s before the death. A local cluster gives its routers one loop for five shards, and that loop was 78 to 94% busy with 15,000 reads a second on an idle host. So a busy host saturates it. With
`--router-loops 4`, no thread was above 70% after the routers' warm-up.

| Router loops | p99 of the other shards, ms | Before the stall | Through the death |
|---|---|---|---|
| 1, before these changes | Writes; reads | 55; 47 | 227; 457 |
| 4 | Writes; reads | 59; 48 | 92; 767 |

**The aim of 1.5 times is missed,** narrowly for writes and widely for reads, in one run each. The cause for reads is not proven. The payroll that fills the gap ends just before the death, and already raises their p99 to 379 ms.
And the API has only HTTP/1.1, so each of over a thousand held reads keeps a connection, and the next reads of every shard wait for a TLS handshake. A run with connections that are opened in advance would tell the two apart.
