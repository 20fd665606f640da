# A burst of large payouts overloaded a slow primary

**Found by** `LargePayoutIT`, on two cores, after [an earlier fix](resends-starve-a-slow-primary.md).

**Symptom.** Of 40,000 payouts of 8 KB, 28,150 were not acknowledged within the client's 60 s. The primary was busy all the time, and a router lost its connections to timeouts.

**Cause.** Congestion collapse. The router's limits and timers counted payouts, and not bytes.

1. Each event loop kept up to 7,000 payouts in flight, here 56 MB, for a primary that took about 4 MB/s. It resent all of them every 1 to 2 s, and a refused batch after 0.1 s.
2. Status queries waited behind those writes, so the router sent everything again through a relay. Authenticating the relayed messages was the largest item in the primary's profile.
3. The queue was first in, first out. Under overload a write left shortly before its timeout, so the primary committed it, the client was refused, and the retry cost as much again.

**Fix,** in `WriteChannel`.

1. About 2 MiB are in flight, or 4 MiB for small requests. Each MiB postpones a resend by 2 s.
2. The same delay applies to a change of path. A new epoch gets its copies at once.
3. A write with less time left than twice the last reply's delay goes behind the others.

Each row is one run on two cores, while other work kept the machine's other cores busy. A copy is a payout that the router sent again by itself.

| Code | Competing load on the two cores | Copies | Timed out after being sent | Result |
|---|---|---|---|---|
| Before | None | Not counted | Not counted | 28,150 failed |
| Before | Builds and tests | 512,000 | 102,345 | 36,623 failed |
| Fix 1 | None | 260 | 9,180 | Passed |
| Fix 1 | Four busy loops and a profiler | 2,430, for 6,510 first sends | 2,860 | Too slow, and stopped |
| Fixes 1 to 3 | Four busy loops | 0 | 2,095 | Passed |

**Wrong guess.** We had blamed the other programs on those cores. The test failed without them too.

**Rejected.** A resend interval from measured round trips. It has no sample when a burst begins, which is when the copies do their harm.

**Cost.** One event loop sends a shard about 2 MiB in a round trip. A message that is really lost is resent later: by up to about 2 s in a bulk load of ordinary payouts, and 4 to 10 s with
large ones, when the write can time out instead. A primary that is too slow for the client's deadline still leaves payouts unacknowledged, but works at its full rate.

**Tests.** `WriteOverloadTest`, in virtual time, and `LargePayoutIT`, unchanged.
