# Old uncertain payouts delayed a promotion

**Found by** a model, testing the core.

**How it showed.** With 18,000 old uncertain payouts and a slow bank, a switchover with an empty ledger refused reads for 57 s.

**Cause.** The reconciliation looked up every payout that awaited a receipt, 1,000 at a time, and those that operators had resolved too. The background pass also asked for the resolved ones every 8 s for ever.

**Fix.** The reconciliation looks up only unresolved payouts, and those that changed after the replay position. The background pass includes resolved payouts once an hour.

**Cost.** A resolved payout's late receipt is now usually found by the read of the log, up to `receipt_log_interval_ms` later.

**Test.** `EarlierOutcomeTest.signsOffWithoutALookupOfOldUncertainPayouts` and `stopsLookingUpAResolvedPayoutEveryFewSeconds`.
