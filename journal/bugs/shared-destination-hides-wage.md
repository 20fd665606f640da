# A shared destination hid changed wages

**Found by** three models: two testing limits and clients, and one reading the design.

**Symptom.** A run paid 30 workers through one destination. Another run with an overlapping period repeated the last 17 with changed amounts, and all were paid twice.

**Cause.** After a destination's first 12 claims, one claim of each file stood for the others. But the rule also compares the account, which those others do not share.

**Fix.** Claims are [indexed by account](../comparison-by-account.md) too. A claim now also enters the list for any amount if its run has no period yet, because a rerun can state one. Claims of running comparisons no longer displace admitted ones from a list.

**Rejected.** One more list for destination and account. It would not have found new bank numbers.

**Tests.** `RepeatedWageTest.findsEveryChangedWageAtASharedDestination`, and `WageComparisonDifferentialTest.findsWhatAnExhaustiveComparisonFinds`.
