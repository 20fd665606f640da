# A rewritten key paid again

**Found by** three models, testing payroll files, pay runs and the router. Workers were paid twice, with exit code 0, after their
keys had gained our own report's apostrophe, another encoding, a number format or an invisible character. The same happened when
`--add-rows` met rewritten account IDs, a byte-order mark hid the key column, or a key was `#N/A` and was then corrected.

**Cause.** `pay` guessed the earlier spellings of a key, and looked them up. That cannot work where the rewriting loses
information, and each list of guesses was incomplete. `--add-rows` had no check at all for derived keys.

**Fix.** `pay` now starts from what the worker was paid.

| Case | Check |
|---|---|
| A row is added to a run | `AddedRows` joins it with the run's payouts by account and amount, by holder and account number, and by destination and amount. The key plays no part. A payout whose key is in the file too is no candidate. |
| An earlier file of that run is paid again | The same. Its rows are in the manifest, but a later file may have paid them. My first fix missed this. |
| Any other new row | `EarlierPayments` lists the account's last payouts, and `IdentifierSpelling` compares the keys in a canonical form. Two non-ASCII keys match if some pair of charsets gives them the same bytes. |
| Key and account may both be rewritten, outside a run | The lookup of guessed spellings stays, now for every row. |
| An error value, a placeholder or a `?` | The row can only replay. |
| An invisible character | The API refuses all of Unicode's Default_Ignorable_Code_Point. |

A model that reviewed the fix found it too eager. It took `2027:1001` for the date `2027-01:1001`, and the successor of a 16-digit key for its
original, with no way to pay them. A date must now be valid and gain only a day 1 or a year, and `--allow-similar-keys` pays what is still ambiguous.

**Rejected.**

- Refusing an equal wage to the same destination across runs. Next month's wage is exactly that, and a time limit would refuse a bonus run.
- Removing the apostrophe from keys. A file that 0.4.0 paid with it would get other keys. Only `replaces` loses it, if no payout has that key.
- Detecting the byte-order mark. An ignored column that resembles a missing one is refused instead, whatever has damaged its header.
- Matching on destination and amount alone. The API shows four digits of an account number, so two workers of a large run often match.
  That criterion needs an account ID that a spreadsheet may have rewritten, and no criterion counts if several accounts of the run share it.

**Cost** before [a later fix](retyped-key-after-the-sample.md). One read for each compared account: the first 1,000 rows, and every new row whose own key is not plain text. A numeric key
with a numeric account ID adds up to 13 lookups, and waits while one of their shards is down. On a loaded machine, 100,000 such rows took about 100 s
with one batch at a time, and 11 s with plain keys; four batches now run at once. A run with several files is listed, and needs every shard. Keys of one account that differ only in case or punctuation are refused.

**Tests.** `InputRulesIT`, `IdentifierSpellingTest`, `PayrollFileTest.refusesDamagedIdentifier` and
`refusesKeyColumnThatByteOrderMarkHides`, and `NewPayoutRulesTest.refusesAccountWithInvisibleCharacter`.
