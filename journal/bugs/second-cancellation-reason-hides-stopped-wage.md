# A stopped wage was called paid after a repeated cancellation

**Found by** a model, testing `pay`.

**Symptom.** `pay` advised removing the row of an unpaid worker.

**Cause.** Each shard keeps the first reason that it gets. The CLI compared one shard's write-off with another's cancellation.

**Fix.** The CLI uses [`cancellation_group`](write-off-taken-for-stopped.md).

**Cost.** None.

**Tests.** `CancelledRunCheckTest.paysStoppedRowWhoseShardHasAnotherCancellationReason`.
