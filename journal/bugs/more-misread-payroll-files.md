# More files that `pay` misread, after the first fixes

**Found by** a model that tried to break the fixes of [amounts](wrong-amounts-from-valid-cells.md), [holds](hold-columns-and-future-dates.md), [keys](rewritten-key-pays-again.md),
[bank numbers](damaged-bank-numbers.md) and [titles](rows-above-the-header.md). Each file was accepted with exit code 0.

| How it showed | Cause | Fix |
|---|---|---|
| A total was sorted between its rows. | Only the first row and the sums so far were tested. | The largest row is compared with all others. |
| `2,100.00` was split in every row, or beside a numeric column. | The only sign was a number in a text column. | A wage of under 100 before a group of three digits is one too, unless other amounts lack decimals. |
| `11.250.000,00` was cut to `11.250`. | A group separator passed for the decimal one. | The cell must have as many digits as the amount in minor units. |
| `Amount (€)` with SEK, and `net_pay_eur` with USD | 14 currencies had symbols, and codes had to be in capitals. | The JDK's locales give the other symbols. Codes count in any case, except English words such as `all`. |
| `Skip this month` = 1, `To be paid` = N, `Held until` a future date, and others | Missing words and values | They are added. A 1 is a yes unless the header names a count. |
| `2027-01-15-w2` became `15/01/2027-w2`, or `acme-jan-w4` became `acmejanw4`. | Only a whole key could be a date, and words were kept apart. | A date within a key is compared in every format, and only numbers are kept apart. |
| A file was put in capitals, with its account IDs. | Only the new account's history was read. | A new account's ID is also tried in lower and upper case, for the same holder. |
| `--add-rows` repeated a replacement of another amount. | The original stood for the wage. | The replacement is compared too. |
| `XXXX/1234` and `ending-1234` | Missing separators | They count as masked. |
| `cancel --file` dropped `Feb 2027:w1` above the header. | A value with a space was a title. | Not if it has the form of a derived key. |
| `pay --wait` summed a row's amount instead of its replacement's. | It read the row. | It reads the payout. |

**Not changed.** `uncertain resolve` accepts an export without its closing rows. Answering a part of an export is its normal use, and the other payouts stay uncertain in `status`.

**Cost.** More files need `--expect-total` or `--ignore-column`.

**Tests.** `PayrollFileTest`, `InstructionColumnTest`, `IdentifierSpellingTest`, `CsvInputTest`, `NewPayoutRulesTest` and `InputRulesIT`.
