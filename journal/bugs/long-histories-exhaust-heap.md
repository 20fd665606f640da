# `pay` ran out of memory after a cancellation

**Found by** a model, testing `pay`.

**Symptom.** A file of 13,000 workers with 102 payouts each paid nobody.

**Cause.** Each of 12 concurrent batches held 102,000 payouts.

**Fix.** A batch reads and compares the long histories of 50 accounts at a time.

**Cost.** 20 sequential lookups for such a batch.

**Tests.** `CancelledRunCheckTest.checksBatchOfLongHistoriesInSixteenthOfHeap`.
