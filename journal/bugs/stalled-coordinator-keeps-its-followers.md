# One coordinator's stalled disk removed the quorum

**Found by** a model, testing the coordinators.

**Symptom.** The third site's coordinator won an election while its fsyncs took 12 s. The two healthy ones formed no quorum, and a killed primary was not replaced for 30 s.

**Cause.** The winner blocked while it wrote its new epoch, but another thread went on answering votes as the leader. Each follower timed out, saw a leader with one follower, and returned to it.

**Fix.** A member does not report itself as the leader while a write of an epoch file has lasted over half of `initLimit`. A watchdog that changes the state itself was rejected:
a member that then did reach its quorum would lead without answering votes.

**Cost.** None.

**Test.** `ZooKeeperStoreTest.electsAnotherLeaderWhenTheWinnersDiskStalls`.
