# With one shard down, a first payroll held back the other shard's rows

**Found by** a model, repeating the case of an earlier bug.

**Symptom.** With one of two shards down, `pay` submitted 1,275 of 10,000 new accounts, where the API accepts 2,513.

**Cause.** [A fix](unanswered-spelling-counts-as-checked.md) made every new account wait for the shards of its ID's other spellings.

**Fix.** Those rows do not wait once 100 rows are fully checked, and no account of the file is found to have a payout under any spelling. A hash decides which rows can be fully checked, so a file that was paid before shows it in them. A short file still waits, and so does a retyped row among known accounts.

**What remains.** That is evidence, and no proof. Take a file of 100 or more new workers and a few retyped rows, whose earlier spellings are all on unavailable shards. Those rows are paid again: the available shards cannot tell them from the others. And a numeric ID that is part of its key has about 12 spellings, so such rows are rarely fully checked, and their file still waits.

**Tests.** `UnansweredCheckTest.skipsUnavailableSpellingOnlyInLargeFileOfNewAccounts`. `paysNoRetypedRowAmongNewAccountsWhileItsEarlierSpellingIsUnavailable` is expected to fail.

**Superseded.** The rule for a first payroll could pay twice, and [was removed](first-payroll-pays-retyped-row.md).
