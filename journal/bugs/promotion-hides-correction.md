# After a failover, a corrected run counted as uncorrected

**Found by** a model, testing [another fix](earlier-run-counts-as-correction.md).

**Symptom.** A run was cancelled and corrected while replication lagged, and the primary died. `pay` then refused next month's file, and called 24 of its 40 due wages paid.

**Cause.** That fix took a stopped payout's version for the position of the cancellation. A promotion raises the version of every ledger entry.

**Fix.** For a ledger entry, `pay` compares with the commit position.

**Cost.** For those entries, another run that preceded the cancellation counts as its correction again. A correction that precedes the cancellation is still not recognized elsewhere. Both are known issues.
An exact rule needs the operator to state which run a file corrects, which was not tried.

**Tests.** `CancelledRunCheckTest.paysNextPeriodAfterPromotionHasRaisedStoppedVersion`, and `paysNextPeriodAfterCorrectionThatPrecededCancellation`, which is expected to fail.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
