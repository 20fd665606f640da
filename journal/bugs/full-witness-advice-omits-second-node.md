# With one node left, the advice for full witnesses was circular

**Found by** a model, testing the rule that witnesses keep a record until two nodes have it.

**Symptom.** A shard with one node in each region lost one, and the region was declared lost. When the witnesses were full, `status` advised that declaration, or restoring the destroyed region.

**Cause.** The rule had changed, and three fixed texts had not.

**Fix.** They and the runbook name the remedy that the tester saw work within 12 s: a second node in the surviving region.

**Not done.** `site declare-lost` does not warn that a shard has one node left.

**Cost.** None.

**Test.** `LostSiteTrimmingTest.keepsWhatOnlyThePrimaryHasIfItsRegionHasNoOtherNode` has the rule. The tester's case checked the text on a cluster.
