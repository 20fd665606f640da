# The export for a manual delivery listed held wages without a mark

**Found by** a model, following the runbook.

**Symptom.** `export --state pending` had 458,020 USD of unapproved and future wages beside 7,510 that were due. No column told them apart.

**Cause.** A held payout is `pending`, and only JSON had its `hold_reason`.

**Fix.** CSV has that column too, and the closing rows of both formats count the held payouts. The runbook leaves them out.

**Rejected.** Omitting them from `--state pending`. The export's totals would then differ from every other count of that state.

**Reproduction.** The original case paid the same accounts in three runs without periods, which is now a finding. It was repeated with a period for each run, and no other change.

**Tests.** `EmployerIT.exportsTheStoredIdsAndMarksHeldPayouts`.
