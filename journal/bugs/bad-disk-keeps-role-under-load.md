# Under heavy load, a primary with a bad disk kept its role

**Found by** a model, reading the manual, which listed it as a limit.

**Symptom.** Above 5,000 operations a second, a primary whose fsyncs took 300 ms longer was never replaced.

**Cause.** The [fix of needless moves](../degraded-primaries.md#needless-moves-at-40-shards) took any slow commit under such a load for overload.

**Fix.** The primary times its heartbeat's own fsync, subtracts what the delay of its event loop explains, and announces whether the rest exceeds `slow_commit_ms`. A follower then ignores the load if it keeps up with the log,
because its own fast disk takes the same writes. The other conditions of a move are unchanged.

Timing the fsync on its own thread was rejected, because the simulation does not run blocking work for its duration.

**Cost.** A disk that only the primary's reads saturate now causes a move, which the quarantine and the backoff limit. This was not measured at 40 shards. A disk that is slower by less than `slow_commit_ms` still keeps the role under such a load.

**Test.** `FaultyDiskUnderLoadTest`, which also keeps a primary with a slow event loop. The three tests of `SlowPrimaryTest` for a loaded shard are unchanged.
