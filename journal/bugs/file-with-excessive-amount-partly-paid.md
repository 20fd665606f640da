# A file with an excessive amount passed its dry run, and was partly paid

**Found by** a model, testing the clients.

**Symptom.** With `max_amount_usd=50000`, a file had its amounts in cents. Its two small rows were paid a hundredfold: 71,250 USD for a payroll of 4,703.

**Cause.** The upload marked only the rows that the bank's adapter refuses. The other rules for new payouts were applied at the write.

**Fix.** The upload applies all of `NewPayoutRules`, and the seal refuses the file unless the row replays a payout. [The design](../payable-files.md) has the rule.

**Rejected.** Refusing the upload. A lowered limit would then prevent the rerun of a paid file.

**Cost.** An earlier script expected that a run is not fully paid after such a file, because it had been admitted. The file is now no part of its run. Its adapted copy demands that the file is refused whole, and that none of its rows is paid.

**Tests.** `PayableFileTest.refusesAFileWithARowThatBreaksARuleForNewPayouts`, `IncidentIT` and `AdmissionDifferentialTest`.
