# The wait for a silent witness group refused every switchover

**Found by** a model, reading the fix for [formatted coordinators](formatted-coordinators-revive-old-primary.md).

**Symptom.** In the simulation, a shard had been forced onto the spare witnesses, the old ones stayed down, and the coordinators were formatted. No switchover to a restarted follower succeeded, however often it was requested.

**Cause.** The follower must ask the silent group for 10 s without a break. It stopped asking when the attempt ended, after 2.5 s.

**Fix.** After such a refusal it goes on asking for 5 minutes, and the refusal says to try again. Skipping the wait in a switchover was rejected, because a primary on an abandoned group can offer one too.

**Cost.** The first request is still refused.

**Test.** `FormattedCoordinatorsTest.switchesOverAtTheSecondRequestWhileTheAbandonedWitnessesAreSilent`.
