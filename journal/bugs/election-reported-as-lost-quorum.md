# A planned election was reported as a lost quorum

**Found by** `IncidentIT`, which failed now and then because `status` exited with 4 on a new cluster.

**How it showed.** `status` said that 0 of 3 coordinators were in a quorum, which is critical. It repeated in 3 of 3 returns of the third site's coordinator.

**Cause.** Another leader steps down in favor of the third site's member, about 2 s after all three have joined. The election takes 0.7 to 0.9 s, and each member reported it at once.

**Fix.** `ElectionGracePeriod` leaves out the first 3 s after a member has left a quorum. A member that never joined, or that leaves again within 5 s, is reported at once.
No alarm followed 3 further returns. Letting the local cluster's start wait for the preferred leader was rejected, because it would mend the test and not the false alarm.

**Cost.** A cut between all coordinators was reported after 3.5 s instead of 0.8 s, in one run each.

**Test.** `ElectionGracePeriodTest`.
