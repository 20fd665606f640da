# A wage that was paid after its run's cancellation was not owed after its return

**Found by** a model, testing pay runs.

**How it showed.** An uncertain payout was resolved as cancelled, and its run was cancelled. Its receipt came late, so the corrected file left it out. The bank then returned it. The worker had nothing, and nothing was owed.

**Cause.** The row kept the run's automatic write-off while it was paid, and the return brought that back into force. A stopped reissue kept its cancellation likewise.
`WagePropertyTest` missed it, because it looked at a row's group only at a cancellation, and paid the corrected run at once.

**Fix.** When a receipt moves a row out of `stopped`, `PayoutUpdater` removes the automatic write-off, and marks the cancellation as superseded. No later sweep closes that row.

**Cost.** If the corrected file had paid the wage before the late receipt, an operator must write the returned payout off. `reissue` refuses it, because its run is cancelled.
The shard cannot tell the two orders apart, and a wage that is wrongly listed as owed is the lesser harm. Seed 186 of `WagePropertyTest` failed for that reason, so its operator now
makes that write-off. In return, the test checks after every step that no row moves from too late to stopped.

**Test.** `ReplacementRulesTest.owesAStoppedWageThatWasPaidLateAndThenReturned`.
Seed 12004486 reached the same order of events, and failed because `PayRunAudit` still had the faulty rule. It now expects such a row to be owed, if the chain's receipts show an earlier payment.
