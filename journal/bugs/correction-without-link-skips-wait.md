# A correction that named no original skipped the wait after a pause

**Found by** a model, testing the fix of [replacements](replacement-skips-wait-after-pause.md).

**Symptom.** A manually delivered run was cancelled and corrected within the lag bound. One worker now had a split deposit, whose rows got no `replaces`. They were sent at once, and the wage was paid twice.

**Cause.** The gate followed only `replaces`.

**Fix.** During a wait, it also holds a later payout of an account that has a payout cancelled since the wait began. The delivery's receipt then opens a conflict on it. The account's totals show whether it has a cancelled payout at all, so others cost no search.

**Rejected.** Refusing the cancellation, as before.

**What remains.** A correction under another `account_id`, without `replaces`, has no link to follow.

**Cost.** One read of the account for each payout that is sent during a wait.

**Tests.** `ManualDeliveryTest.holdsALaterPayoutOfAnAccountWhoseCancelledOneMayBeDelivered`.
