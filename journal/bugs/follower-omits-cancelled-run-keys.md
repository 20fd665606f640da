# A lagging follower omitted an account's payouts in a cancelled run

**Found by** a model, testing corrected files under replication lag.

**Symptom.** After an acknowledged cancellation, a current read of 20 accounts had no `cancelled_run_keys`. `pay --corrects` paid all 20 again.

**Cause.** A lagging follower answers a current read unless the primary has reported a change of that row. The primary reported an account only with a new version of a payout, and a too-late payout gets none.

**Fix.** The change of the account's row is reported by itself.

**Cost.** None.

**Test.** `CancellationTest.listsATooLatePayoutInItsAccountWhileTheFollowersLag`.
