# An account ID in another case after row 1,000 was paid again

**Found by** a model, testing `pay`.

**Symptom.** 5 of 5 such rows were paid twice.

**Cause.** Only the first 1,000 rows were looked up in other cases.

**Fix.** Every row of a new account is looked up.

**Cost.** One or two more lookups for each new account. The time was not measured.

**Tests.** `UnansweredCheckTest.refusesOnlyPaidRowAfterSampleOfNewAccounts`.
