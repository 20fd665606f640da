# `pay` sent wrong amounts that were valid cell by cell

**Found by** a model, testing payroll files. Each case exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| An unquoted `1,840.50` paid 1.00 | The header ended in a separator, so the surplus cell had a column, which nothing checked. | A value without a header is refused, except before the first header, where a data frame puts its index. |
| The same, by reading, if the row omits an optional last cell | The cell count is then right. | `SplitAmounts` refuses a row whose amount and next cell form one number, unless other rows show that this column is numeric. |
| `750.000` IQD paid 750, beside `1.250.000` | Each cell chose its own notation. | `AmountNotation` collects what each amount proves, and refuses a contradiction. IQD has no default reading any more. |
| A file that was cut in `1840.75` paid 18.00 | The last cell had to be shorter than every other, so one whole amount turned the check off. | It is refused if it is shorter than any other, unless it has all its currency's decimals. A total row covers only its own currency. |
| A total row with an account number was paid | A total was recognized only by its empty account number. | A labelled row is refused. So is a row that is the sum of three others, which needs no list of labels and works in any language. |

**Rejected.** Treating a labelled row with an account number as a total would silently skip a worker if the guess is wrong. Refusing
every file that ends in a whole amount without a line break is the only sound rule for cut files, but RFC 4180 permits such files.

**What remains.** A cut that leaves the last amount as long as every other, or falls between two rows, leaves a file that
looks whole. Only a control total finds it.

**Cost.** A wage that happens to be the sum of the rows before it needs `--expect-count` or `--expect-total`. A file without a final
line break whose last account number is shorter than another needs that line break.

**Tests.** In `PayrollFileTest`: `refusesAmountThatCommaHasSplit`, `refusesAmountsWithoutCommonNotation`, `refusesLastAmountThatMayBeCut`,
`checksLastCellDespiteOtherCurrencysTotalAndShorterCells` and `refusesTotalRowWithAccountNumber`.
