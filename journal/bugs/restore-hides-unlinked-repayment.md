# After the restore of a 0.4.0 backup, `reissue` paid repaid wages again

**Found by** a model, testing the [fix for dropped returns](reissue-pays-return-that-old-release-dropped.md).

**How it showed.** Four wages were returned and repaid under new keys after the backup. After its restore, `reissue` paid all four again.

**Cause.** The guard looked for a later payout of the earlier release. A rebuilt payout has the epoch of the restore.

**Fix.** Every later rebuilt payout without a link counts too. A second model broke that with a backup that preceded the wages themselves.
So a payout that the restore of an earlier release's backup rebuilds now counts as that release's.

**Cost.** After any restore, more failed payouts of earlier releases need a review.

**Test.** `ReplacementRulesTest.refusesAReissueThatARebuiltPayoutMayHaveRepaid` and `refusesAReissueOfARebuiltPayoutThatRelease040MayHaveRepaid`.
