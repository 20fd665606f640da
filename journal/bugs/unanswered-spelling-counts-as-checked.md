# A rewritten account ID paid again while a shard was down

**Found by** a model, testing the pay command.

**Symptom.** `acme-x100` was paid to the account `x100`, whose shard then went down. The same row in capitals was paid again, with exit code 0. So was `acme-108` after `acme-00108`.

**Cause.** A failed lookup of the account in another case counted as an empty history. A failed lookup of a key built from another spelling of the ID was ignored on purpose until some row was refused,
because a rewritten column shows in other rows. A short file, or one retyped row, has no such other row.

**Fix.** The row of an account without payouts waits until those lookups are answered.

**Rejected.** Waiting only if no other row could be checked. That keeps more rows flowing, but still pays one retyped row twice. The available shards cannot tell that row from a new worker's.

**Cost.** While a shard is down, `pay` holds back some first payments that the API would accept. A new account needs up to two more shards, and usually all if its ID is numeric and part of its key.
This undoes part of [an earlier fix](one-shard-stops-a-file-with-own-keys.md) for a first payroll: with one of two shards down, 1,275 of 10,000 new accounts were paid, where the API accepts 2,513. Accounts that have a payout are not affected.
[A later fix](first-payroll-waits-for-other-spellings.md) removed that cost for most large first payrolls, and [was undone](first-payroll-pays-retyped-row.md).

**Test.** `UnansweredCheckTest.paysNoNewAccountWhileAnotherSpellingIsUnavailable`.
