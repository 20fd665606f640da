# A stale coordinator let the old primary return after a forced failover

**Found by** a model, reviewing the fix of [formatted coordinators](formatted-coordinators-revive-old-primary.md).

**How it showed.** The coordinators were rebuilt from one that predated a forced failover. The old region returned while the new one was down, and after 10 s its primary sealed the abandoned witnesses.

**Cause.** To that region this looks like a power cut, and silent witness groups only delayed the candidacy.

**Fix.** The primary of a forgotten forced failover would be one of the shard's nodes. So a silent group now blocks the candidacy, unless every other node has just reported a log without a
later epoch, or is in a site that is declared lost. `candidacy_blocked` names the remedies.

Blocking on a silent group alone was rejected: after a power cut, one dead group would stop the shards of all others.

**Cost.** With all witnesses in one region, a power cut there while the other region is down needs `site declare-lost`.

**Not covered.** A shard that was forced onto a spare group waits only 10 s for its initial group, which is usually destroyed. A second forced failover back to that group, with a coordinator from between
the two, is therefore not recognized. The runbook says to format such a coordinator.
`RestoreLimitsTest.keepsTheOldPrimaryOutAfterAForcedFailoverBackToTheInitialGroup` shows it, and is expected to fail. With its seals delivered, a second epoch 3 started, and the monitor reported `position-reused`.

Waiting for the initial group too made that test pass, but was undone. A shard that had been forced only once then took no epoch while its old region was down, which failed
`failsOverOnTheSpareWitnessesWithoutASecondForce` and `switchesOverAtTheSecondRequestWhileTheAbandonedWitnessesAreSilent`. By reading, it is also incomplete: the stale coordinator may
still have that region as declared lost, which ends the wait.

**Test.** `FormattedCoordinatorsTest.keepsTheOldPrimaryOutWithAStaleCoordinatorAndSilentSpareWitnesses`. The two tests after it guard the other direction.
