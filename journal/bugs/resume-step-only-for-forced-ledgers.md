# Only a forced ledger showed that it awaited a resume

**Found by** a model, testing the [sign-off after an empty witness](empty-witness-sign-off-pays-cancelled-payouts.md).

**How it showed.** That sign-off pauses the outbox, but `ledger show` and the console's incident page named no next step. The console's sign-off dialog promised payments.

**Cause.** The API had `awaits_resume` inside `forced`, which is null for such a ledger.

**Fix.** `awaits_resume` is a field of every ledger. The console announces the pause for every incomplete ledger, as the command does.

**Cost.** None.

**Test.** `LedgerWriterTest`.
