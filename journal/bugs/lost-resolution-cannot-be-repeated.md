# After a restore, a payout that was resolved as paid was sent again

**Found by** a model, reading the restore's procedure. Another reproduced it on a local cluster.

**Symptom.** Four payouts were uncertain, and were resolved as paid without a receipt. After a restore they were `pending`. The repeated `uncertain resolve` was refused, and the resume sent all 4.

**Cause.** The restore lost the batch and the resolution, and only an uncertain payout could be resolved. The manual had a detour through a write-off. `status`, `ledger show` and the console did not name resolutions among the lost orders.

**Fix.** Between the sign-off and the resume, an unsent payout can be resolved. A version from after the surviving log's end is accepted for it, so the same file or request works again. All three texts name resolutions.

**Rejected.** Making every pending payout uncertain would need the bank's answer for each, and would miss those that are submitted again. Ignoring every version would accept an export that was stale before the backup.

**Cost.** As for a lost cancellation, no record or receipt shows the order, so an operator must repeat it. In that period a dry run does not check a pending payout's version.

**Test.** `LostActionsTest.acceptsALostResolutionOnlyUntilTheResume`.
