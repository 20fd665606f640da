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
