# A seal of a replaced witness lost acknowledged payouts

**Found by** a model, testing storage and deployment on real processes.

**Symptom.** The third site's witness had moved to a new name or address, and its old process still ran. The standby had the old topology file. East was cut off from west,
acknowledged 500 payouts, and was lost. The standby was promoted with an empty ledger, which was signed off automatically. A rerun of the payroll paid all 500 again.
With east alive, the same steps gave two primaries with disjoint quorums.

**Cause.** A seal counted witnesses by name, and believed each one's own word that it was readmitted. The old process and the west witness were a seal quorum that did not
intersect the commit on the east witness and the new one.

**Fix.** The coordinators record which witness processes a primary uses, before it uses them, and a seal counts only those. [witness-membership.md](../witness-membership.md) has the rule, the rejected
options and the costs. The standby now reports `candidacy_blocked`, and is promoted with the whole gap once it has the current file.

**Tests.** `WitnessReplacementTest` has renamed, moved and copied witnesses, two replaced at once, a replacement that no reachable witness knows of, and coordinators with old disks.
`ForcedFailoverTest.dropsARepeatedRequestOnceTheForcedEpochHasStarted` held every reply of the coordinators to delay a survey. It now lets those to the registration pass.
