# `status` did not say that a restart needs the third witness

**Found by** a model, testing an upgrade while a site was lost.

**How it showed.** No primary was promoted. `status` asked for a node, two witnesses and two coordinators, which all ran. The runbook's next step was a forced failover.

**Cause.** Two restarted witnesses are no seal quorum, because their disks may be old. The remedy described only a failover with running witnesses.

**Fix.** The remedy of `no_primary` states the rule. The runbook names the empty replacement, and warns against a full stop while a site is down. The wait is a safety rule, and stays.
The text is the same for every cause: the node reports no `candidacy_blocked` for this one.

**Cost.** None.

**Test.** `AssessmentTest.statesThatARestartedWitnessNeedsBothOthers`.
