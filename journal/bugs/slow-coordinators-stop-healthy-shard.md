# Slow coordinator disks let the automatic return take a healthy shard down

**Found by** a model, testing the core.

**Symptom.** Two coordinators took 5 s for each fsync. A return to the preferred site fenced the primary, and then 31 candidacies failed in 40 s. No process had failed.

**Cause.** The target checked the coordinators with a local read, which needs no disk. Its candidacy gave up after a fixed 4 s. The coordinators stored the epoch later and forwarded
the seal, which fenced the primary for a candidate that no longer existed. Each further candidacy ended in the same way.

**Fix.** A switchover's target now needs a recent quorum write, so the switchover is refused while the primary goes on serving. That does not help if the primary is dead, or if the disks
slow down just after the check. So the time that a node waits for its epoch also doubles after each expiry, up to 64 s, and returns to 4 s with a grant.

My first test slowed the disks 1.3 s after the cluster's start, and the switchover still began: a quorum write of the start counted as recent. That is the race that the second part covers.

The check first applied to every switchover. A model that reviewed the fix sent SIGTERM to a primary while fsyncs took 2.5 s: every follower refused, and the failover stopped writes for 18 s.
It now applies only to a return and to an operator's request, where the primary can go on.

**Rejected.** A long fixed timeout. A candidate that has merely lost its coordinators would neither replicate nor serve reads for that long.

**Cost.** Such a switchover starts one quorum write later. Writes go on meanwhile.

**Test.** `SlowCoordinatorTest`.
