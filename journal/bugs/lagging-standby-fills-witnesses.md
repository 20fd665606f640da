# Declaring a site lost freed no witness while its standby answered

**Found by** a model, testing failovers on real processes.

**Symptom.** Replication to west was throttled until the witnesses were full. `site declare-lost west`, which `status` advises, succeeded, and every write was still refused.

**Cause.** The trim position left out a lost site, and was then lowered to that of any standby that answered. By the same rule, one stalled standby filled the witnesses although the other node of its region was current.

**Fix.** No node of a lost site limits trimming. A standby that has not reached within 30 s what another node of its site had gives its role to that node.

**Cost.** None.

**Tests.** `WitnessSpaceTest.freesFullWitnessesOnceTheSiteOfALaggingStandbyIsDeclaredLost` and `freesFullWitnessesWhenOnlyTheStandbyOfItsRegionIsStalled`.
