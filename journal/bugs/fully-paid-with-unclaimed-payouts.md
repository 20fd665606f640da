# After a restore, a run that could omit payouts was "fully paid"

**Found by** a model, testing restores.

**Symptom.** Added rows were declined after the backup. After the restore, the run had both `may_omit_payouts` and `fully_paid`, and `pay-run show` exited with 0 while 4 of 8 workers were unpaid.

**Cause.** The two fields had different conditions. `fully_paid` ignored rebuilt payouts that no run had claimed.

**Fix.** One condition serves both, as the manual says.

**Cost.** Without origin tags, no run is fully paid until every rebuilt payout is submitted again.

**Tests.** `PayRunViewTest`. Two cases of `BackupIT` had waited for such a run to be fully paid, and now demand that it is not.
