# A forced failover that gave up left the shard down

**Found by** a model, testing forced failovers on real processes.

**Symptom.** A forced failover gave up on a silent witness. Every process came back, but the shard had no primary, and nothing said why.
One whose witness group was stopped completed when that group came back, and discarded its payouts.

**Cause.** The target took the forced epoch before it knew that it could finish. That epoch rules out an ordinary failover.

**Fix.** `ForcedPrecheck` first asks every witness and node for its log, waits for a silent survivor, and requires two witnesses of the group to install.
A forced epoch that two of its witnesses still lack after 10 s is reported as `candidacy_blocked`.

**Failed attempt.** The first version added its 500 ms to the candidacy's 1.5 s, and two scenarios that depend on the failover's timing failed. The candidacy now takes over the check's answers, and waits only for the rest.

**Cost.** A process that fails after the check can still leave an unfinished forced epoch. The operator must then force the failover again.

**Tests.** In `ForcedSelectionTest`: `takesNoEpochWhileASurvivingWitnessIsSilent`, `takesNoEpochWhileTheGroupToInstallIsStopped` and `reportsAForcedEpochWithoutAPrimary`.
