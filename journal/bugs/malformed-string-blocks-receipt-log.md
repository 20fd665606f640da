# One malformed string blocked the bank's log

**Found by** a model, testing payroll files against a mock bank.

**How it showed.** The bank cut a holder's name inside `ä`. The payouts of that request stayed uncertain, no later return was read, and after a
restart the shard sent nothing, because its check of the log never reached the end.

**Cause.** Jackson throws an `IOException` for invalid UTF-8, and `ProviderJson` failed the whole page for any `IOException`. The entry never
leaves the log. Raw control characters, cut escapes and numbers such as `NaN` did the same. A `holder_name` that was no string made its receipt invalid.

**Fix.** A reply that the strict parser rejects is read again: invalid bytes and escapes become U+FFFD, and the parser accepts control characters
and nonstandard numbers. An entry whose key, account, receipt IDs or `replaces` then has U+FFFD is invalid, and a damaged key is dropped, because
it would name another payout. Damage in an amount or a bank number fails the match as before.

**Not built.** Splitting a page into entries by its brackets. After an unescaped quote or a missing bracket nobody can tell where an entry ends, and a
skipped entry would count as a missing receipt. A [later fix](broken-entry-blocks-receipt-log.md) reads such a page.

**Cost.** None for a valid reply. A malformed one is parsed twice.

**Test.** `ProviderJsonTest.acceptsAReceiptWithRandomBytesInAFieldThatMovesNoMoney` and `keepsTheOtherReceiptsBesideRandomBytesInAnyField`.
