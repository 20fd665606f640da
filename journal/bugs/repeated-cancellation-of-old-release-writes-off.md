# After the upgrade, a repeated cancellation wrote off wages that 0.4.0 had called too late

**Found by** a model, testing the upgrade.

**Symptom.** Release 0.4.0 reported four uncertain rows of a cancelled run as too late, so the corrected file omitted them. They were resolved as cancelled. After the upgrade, the same
`pay-run cancel` wrote all 4 off. The workers had nothing, and `status` was OK.

**Cause.** The sweep assumed that an earlier cancellation had reported an uncertain row as undecided.

**Fix.** The first promotion under the new rules marks each uncertain or resolved row of a cancelled run as `cancellation_superseded`. It stays owed.

The first fix also marked rows that were resolved before the cancellation, which 0.4.0 had reported as cancelled. A second model followed the advice to replace them, and paid 4 of 4 twice.
A row that was cancelled before its run's first cancellation is no longer marked. One that was resolved between two cancellations is, so check the corrected file before you replace it.

**Cost.** An operator must replace each such row, or write it off.

**Test.** `ReplacementRulesTest.owesAResolvedWageThatRelease040CalledTooLate`.
