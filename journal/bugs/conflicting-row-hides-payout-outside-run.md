# A conflicting row hid its payout outside the run

**Found by** a model, testing [the advice for missing rows](advice-drops-corrects.md).

**Symptom.** A rejected row was corrected and paid under its key, without `--pay-run`. After the cancellation, the rerun of the first file reported the row only as `conflicting`.
The advice kept it in the corrected file, and `--allow-missing-rows` paid it again.

**Cause.** `pay` named a payout outside the run only after a replay. A conflict returns no payout, and neither does a rejection.

**Fix.** With `--pay-run`, `pay` looks up the key of each conflicting or rejected row, and names a payout outside the run, or says that the lookup failed.
The key may also have been reused for another wage, so the message gives the payout's account and amount.

**Cost.** One lookup for each batch that has such a row.

**Test.** `CorrectedFileIT.reportsPayoutOutsideRunForConflictingOrRejectedRow`.
