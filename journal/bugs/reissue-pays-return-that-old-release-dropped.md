# `reissue` paid returned wages that had been repaid under release 0.4.0

**Found by** a model, testing the upgrade. The [fix for keyless returns](keyless-return-read-before-upgrade.md) had opened it.

**How it showed.** Release 0.4.0 left four returned payouts `paid`, so the operator repaid them under new keys. After the upgrade they were owed, and `reissue` paid all four again.

**Cause.** The [guard for unlinked repayments](reissue-pays-wages-repaid-by-old-release.md) covered a payout of 0.4.0 only if it had a conflicting receipt. A dropped return leaves none.

**Fix.** A return that this release records for an earlier release's payout has `recorded_after_upgrade`, and the guard covers it.

**Rejected.** The epoch of the payout's version needs no new field. But a reissue changes that version, so the check before sending would have stopped reissues that the first check had accepted.

**Cost.** A return that truly follows the upgrade needs a review too, if the account had a later payout before the upgrade.

**Test.** `ReplacementRulesTest.refusesAReissueAfterAReturnThatRelease040MayHaveDropped`.
