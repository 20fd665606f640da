# A damaged index of the archive made payouts uncertain

**Found by** a model, testing the adapter `nacha`.

**Symptom.** After one flipped bit, 250 of 500 unwritten wages became `uncertain`, and the index stayed damaged.

**Cause.** Nothing handled the store's exception, and every runtime exception of a submission counted as an unknown outcome.

**Fix.** Only a failure during or after the segment's write is unknown. The gateway deletes a damaged index, and builds it again.

**Cost.** That gateway is unready until it has read the archive.

**Tests.** `NachaProviderTest.buildsADamagedIndexAgainAndLeavesNoPayoutUncertain`.
