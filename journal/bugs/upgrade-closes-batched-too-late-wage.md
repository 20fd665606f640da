# After the upgrade, a wage that 0.4.0 had called too late in a batch was closed

**Found by** a model, reading the [fix for uncertain rows](repeated-cancellation-of-old-release-writes-off.md). Another reproduced it on a local cluster.

**Symptom.** The bank refused a request with four rows, and its lookup hung, so release 0.4.0 called them too late for their run's cancellation. After the upgrade the lookup proved them unsent. All 4 were cancelled and not owed, although no corrected file had them.

Four earlier attempts to reproduce it failed, because the rows became uncertain first: through the fence, a failed lookup or a timeout. Only a refused batch stays pending across a promotion.

**Cause.** The upgrade marked only uncertain and resolved rows. A member of an open batch is `pending`.

**Fix.** The first epoch start under the new rules marks the open batches' members of cancelled runs. The other marks are set at the first ledger update, which a batch's outcome can precede.

**Cost.** An operator must replace each such row that turns out unsent, or write it off.

**Remains.** If 0.4.0 itself closed the batch as unsent, it cancelled the row with the same fields as a sweep does. The row's version names that record, but the state does not keep a record's kind, and the log is trimmed.
So a row that was reported as too late equals one that a later page of the sweep, or a repeated command, reported as cancelled. They need opposite answers: marking rows that were reported as cancelled has already paid 4 of 4 twice.
Only the corrected file tells them apart, so the upgrade steps ask for that comparison. `ReplacementRulesTest.owesAWageThatRelease040CalledTooLateAndThenCancelled` is expected to fail.

**Test.** `ReplacementRulesTest.owesAWageThatRelease040CalledTooLateInAnOpenBatch`.
