# An entry with broken JSON structure blocked the bank's log

**Found by** a model, reviewing the [fix for malformed strings](malformed-string-blocks-receipt-log.md).

**How it showed.** An unescaped quote in a name failed its page for ever. The new test showed a worse case too: a name that closes the list and the reply made
the page end there without an error, so the later receipts counted as missing.

**Cause.** The parser could not tell where a broken entry ends, and did not check that the reply ends with its closing brace.

**Fix.** The end of the entry is not needed. `BrokenEntries` skips to the next intact object with a `receipt_id`, or to an intact end of the reply. Each key in the skipped
text becomes an invalid receipt, which stops that key and shows as a conflict. An entry without a readable key raises `unexplained_receipts`. A reply that is cut still fails.

| Option | Why not |
|---|---|
| Guess which quotes to escape, and accept the receipt | A name that ends in a backslash makes the guess swallow the next fields, which move money. |
| Read the page again with `limit=1` | Lookups have no limit, and the cursor is in the broken reply. |

**Cost.** That payout needs an operator, although the bank probably paid it. `audit` has its own parser, and stopped with an error at such a page until a [later fix](audit-stops-at-broken-entry.md).

**Test.** In `ProviderJsonTest`: `keepsTheOtherReceiptsBesideAnUnescapedQuote`, `losesNoKeyToRandomPunctuationInNames` and `failsAPageThatIsCutAtAnyOffset`.
