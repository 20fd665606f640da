# A return without a key that 0.4.0 had read stayed `paid`

**Found by** a model, reviewing the [fix for returns without an echo](return-without-echo.md).

**How it showed.** 0.4.0 stored such a return as an invalid entry, and moved its cursor on. After the upgrade, the payout was still `paid`.

**Cause.** Only the reads from the cursor searched for a keyless return's payout. The comparison of the whole log, which follows the upgrade, skipped it.

**Fix.** That comparison searches too. A migration cannot do it, because 0.4.0 did not store `returned_receipt_id`. The comparison reads only the bank in force,
so such a return at a retired bank keeps just its `unexplained_receipts` alarm.

**Cost.** If the log has a keyless return, each comparison also reads the shard's payouts once, in the background.

**Test.** `BankEchoTest.appliesAKeylessReturnThatOnlyTheComparisonOfTheWholeLogReads`.
