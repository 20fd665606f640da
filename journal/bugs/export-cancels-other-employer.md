# One employer's export cancelled another's payouts

**Found by** a model, testing employers.

**Symptom.** acme's export was passed to `cancel --file` without `--employer`. Four payouts of `default` with the same derived keys were cancelled.

**Cause.** `cancel`, `reissue` and `write-off` read only an export's keys and versions.

**Fix.** They compare each row's amount, currency and account number with the stored payout, by the code that `uncertain resolve` had. One difference refuses the file. A row whose shard was unavailable is compared just before its action.
Two employers cannot have the same key with the same payment, so equal cells identify the payout.

**Rejected.** The closing note "only employer acme": a partial export lacks it, and an export of `default` has none. `created_at`: after a restore, a resubmitted payout has another, and the old export must still cancel it.
Comparing a payroll file too: a corrected file legitimately has other amounts.

**Tests.** `CancelPayrollFileTest.refusesAnExportOfOtherPayoutsWithTheSameKeys`.
