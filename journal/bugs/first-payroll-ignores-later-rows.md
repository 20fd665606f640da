# A file with known accounts after row 1,000 counted as a first payroll

**Found by** a model, testing the pay command.

**Symptom.** With one shard down, a file had a retyped row, 1,000 new accounts and then 200 known ones. The retyped row was paid again.

**Cause.** The [rule for a first payroll](first-payroll-waits-for-other-spellings.md) passed the first batch before any later row was looked up.

**Fix.** The rule applies only after the whole file has been looked up. The submission checks the waiting rows again.

**Cost.** While a shard is down, those rows are checked twice.

**Test.** `UnansweredCheckTest.waitsForUnavailableSpellingIfLaterBatchHasKnownAccount`.

**Superseded.** The rule for a first payroll could pay twice, and [was removed](first-payroll-pays-retyped-row.md).
