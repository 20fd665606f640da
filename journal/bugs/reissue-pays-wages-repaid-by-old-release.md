# `reissue` paid declined wages that release 0.3.0 had already repaid

**Found by** a model, testing the upgrade.

**Symptom.** In 0.3.0 a declined payout could be repaid only under a new key without `replaces`. After the upgrade every such payout was owed, and `reissue --all --include-declined` paid 4 of 4 workers twice.

**Cause.** A missing link was taken as proof that nobody had repaid the wage, also for rows that could have none.

**Fix.** The shard refuses to reissue a payout of 0.3.0 if its account had a later unlinked payout in that release. It stays owed until an operator writes it off or pays it with `replaces`.

**Rejected.** Matching the later payout by amount misses a wage that was added to the next one. Treating all such payouts as not owed would hide those that nobody repaid.

**Cost.** An operator reviews these payouts once.

**Test.** `ReplacementRulesTest.refusesAReissueThatRelease030MayHaveRepaid`.
