# A released payout read as held again, and a withdrawn action as allowed

**Found by** two models, checking histories while a follower lagged.

**Symptom.** After a session had seen a release, 20 of 20 reads with its token, and 20 of 20 with a budget of 0, showed `hold_reason` again. The feed's last row stayed held.
Likewise, `allowed_actions` offered `reissue` again after the run's cancellation.

**Cause.** A token covers a payout's version, and a lagging follower answers for a row that the change stream shows as unchanged. Both fields changed with other rows, and without a version.

**Fix.** A release gives each payout a version and an entry in the feed, from cluster version 7 on. A reply whose actions depend on other rows has `shown_at`, the node's applied record.
The token advances to it, and the change stream's proof does not suffice for it. That concerns payouts that are failed, cancelled or uncertain, or that can be resolved.

**Rejected.** A version for each payout whose actions change. A run's cancellation, a resume or a sign-off would rewrite every failed payout that it affects, in one record.

**Cost.** A release writes each payout and its account once more, which [the first design avoided](../holds.md#a-release-rewrites-no-row). I did not measure it. A lagging follower passes the reads
of failed payouts on to a current node.

**Tests.** `HomeSessionTest.showsAReleaseOnLaggingFollowersAndInTheFeed` and `offersNoReissueOnLaggingFollowersAfterTheRunsCancellation`.
