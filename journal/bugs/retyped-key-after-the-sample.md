# A retyped key after row 1,000 paid again

**Found by** a model, after the fix of [rewritten keys](rewritten-key-pays-again.md).

**Symptom.** A paid file was sent again, with one key retyped in another case after row 1,000. That worker was paid twice. And 100,000 rows with numeric keys
took about 100 s.

**Cause.** Each compared account cost one HTTP request, so plain keys were only sampled. The sample assumed that a rewrite changes a whole column, which is true of a spreadsheet
and not of a person. Numeric keys were all compared, one request each.

**Fix.** `POST /v1/account-key-lookups` returns the newest keys of many accounts, and `pay` compares every row that has its own key. It reads a payout only if its key is similar.
The first 1,000 rows are checked alone. If they repeat a stored key, every row gets the full comparison, which includes the keys built from other spellings of its account ID.

**Rejected.** Comparing all rows only in a file that repeats a stored key. It needs no endpoint, but misses last month's row in this month's file, and a resumed job would still make a request for each row.

**Cost.** Every row with its own key now reads up to 6 rows on its shard, and up to 26 in a repeated file or with a key that is not plain. A numeric key with a numeric account ID still
adds up to 13 lookups. These are single runs of 100,000 new rows on two shards, at a load average of 90 to 150.

| Keys | Before | After |
|---|---|---|
| Plain | 15 s | 11 s |
| Numeric | 70 s | 17 s |

**Tests.** `InputRulesIT.refusesRepeatedWagesAnywhereInALongFile`, and `ClientCases.readsTheNewestKeysOfSeveralAccounts`.
