# With a shard down, a first payroll paid a retyped row again

**Found by** a model, while it wrote [the rule for a first payroll](first-payroll-waits-for-other-spellings.md). It was a known issue.

**Symptom.** A file had 100 or more new accounts, and one paid row whose account ID was retyped. The shard of the earlier spelling was down, and the row was submitted again.

**Cause.** The rule took the other rows as evidence that an unanswered lookup would have found nothing.

**Fix.** The rule is removed. The row of a new account always waits for the shards of its other spellings.

**Rejected.** A better rule. The available shards give the same answers for a retyped row and for a new worker, so any rule either delays both or pays both.
The rule's own test and the test of this bug differed only in their row counts, and expected opposite results. A delay until the shard is back is the smaller harm.

**Cost.** The delay that the rule had removed. With one of two shards down, an earlier measurement had 1,275 of 10,000 new accounts submitted at once, where the API accepts 2,513.
The others follow when the shard answers, which the file needs anyway. Known accounts are not affected.

**Tests.** `UnansweredCheckTest.paysNoRetypedRowAmongNewAccountsWhileItsEarlierSpellingIsUnavailable`. `defersOnlyRowWithUnavailableSpelling` replaces the rule's test, with the same four cases.
The one that expected the unchecked row to be submitted now expects that only the 100 checked rows are.
The delay is a known issue, which `submitsNewAccountWhileShardOfAnotherSpellingIsUnavailable` shows.
