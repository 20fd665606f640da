# With a shard down, 1 of 21 stopped accounts counted as most

**Found by** a model, testing `pay`.

**Symptom.** 9 of 20 too-late wages were paid twice.

**Cause.** The majority was taken over the accounts that answered.

**Fix.** A partial sample cannot end the check. The row gets `shard_unavailable`, and a retry reads the run again.

**Cost.** While any shard is down, a row that equals its account's too-late wage waits, also in the next period.

**Tests.** `CancelledRunCheckTest.defersTooLateRowWhileStoppedAccountsAreUnavailable` and `decidesDeferredRowOnceShardAnswers`.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
