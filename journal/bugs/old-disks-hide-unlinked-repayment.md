# After a start from old disks of 0.4.0, `reissue` paid repaid wages again

**Found by** a model, testing the fix of [restore-hides-unlinked-repayment](restore-hides-unlinked-repayment.md).

**Symptom.** Four returned wages had been repaid without a link under 0.4.0. After 0.5.0 started on an older copy of the disks, `reissue` paid 4 of 4 again. After a declared restore it refused them.

**Cause.** A rebuilt payout counted as the earlier release's only if the forced ledger directly followed one of that release. With old disks, the disproved epoch lies between them.

**Fix.** The search skips superseded ledgers, and those that were not signed off before the forced ledger's promotion, which covers an interrupted restore too.

**Cost.** More failed payouts need a review after such a start.

**Test.** `ReplacementRulesTest.refusesAReissueOfARebuiltPayoutThatRelease040MayHaveRepaid`.
