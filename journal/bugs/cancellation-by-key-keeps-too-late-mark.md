# A cancellation by key left a stopped replacement owed

**Found by** a model, adding the inherited `cancellation_superseded` to the simulation's audit.

**Symptom.** A replacement had that mark from an upgrade or a restore, and was stopped because its original was paid. It was cancelled by its key, and was owed nevertheless after the original's return.

**Cause.** Only the cancellation of a pending payout cleared the mark.

**Fix.** That of an automatically stopped one clears it too.

**Test.** `ReplacementRulesTest.closesAStoppedReplacementByItsKeyAfterTheUpgradeHasMarkedIt`.
