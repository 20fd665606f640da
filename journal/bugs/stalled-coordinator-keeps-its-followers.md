# One coordinator's stalled disk removed the quorum

**Found by** a model, testing the coordinators.

**Symptom.** The third site's coordinator won an election while its fsyncs took 12 s. The two healthy ones formed no quorum, and a killed primary was not replaced for 30 s.

**Cause.** The winner blocked while it wrote its new epoch, but another thread went on answering votes as the leader. Each follower timed out, saw a leader with one follower, and returned to it.

**Fix.** A winner that does not serve within half of `initLimit` stops reporting itself as the leader, until it serves.
The first fix watched only the writes of the epoch files. Outages of 17 s remained, in which the winner did not yet accept connections, apparently because it was writing a snapshot. A watchdog that changes the state itself was rejected:
a member that then did reach its quorum would lead without answering votes.

**Cost.** None.

**Test.** `ZooKeeperStoreTest.electsAnotherLeaderWhenTheWinnersDiskStalls`, which stalls an epoch file.
