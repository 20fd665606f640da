# `pay` sent wrong amounts that were valid cell by cell

**Found by** a model, testing payroll files. Each case exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| An unquoted `1,840.50` paid 1.00 | The header ended in a separator, so the surplus cell had a column, which nothing checked. | A value without a header is refused, except before the first header, where a data frame puts its index. |
| The same, by reading, if the row omits an optional last cell | The cell count is then right. | `SplitAmounts` refuses a row whose amount and next cell form one number, unless other rows show that this column is numeric. |
| `750.000` IQD paid 750, beside `1.250.000` | Each cell chose its own notation. | `AmountNotation` collects what each amount proves, and refuses a contradiction. IQD has no default reading any more. |
| A file that was cut in `1840.75` paid 18.00 | The last cell had to be shorter than every other, so one whole amount turned the check off. | A last amount without a line break must have all its currency's decimals. A last bank number or key must be as long as any other. A total row covers only its own currency. |
| A total row with an account number was paid | A total was recognized only by its empty account number. | A labelled row is refused. So is a row that is the sum of three others, which needs no list of labels and works in any language. |

**Rejected.** Treating a labelled row with an account number as a total would silently skip a worker if the guess is wrong. My first
fix compared the last amount's length with the others', to spare whole files that lack the line break. That still paid 125,000 for 1,250,000 yen beside wages of six digits.

**What remains.** A cut in a last bank number has [its own fix](cut-last-bank-number.md). A cut between two rows leaves a file that is byte for byte
a possible whole one. No check of the file can tell them apart. Only a control total finds missing rows, and requiring one would refuse every clean file.

**Cost.** A wage that happens to be the sum of the rows before it needs `--expect-count` or `--expect-total`. A file without a final
line break that ends in a whole amount, or in a shorter account number, needs that line break.

**Tests.** In `PayrollFileTest`: `refusesAmountThatCommaHasSplit`, `refusesAmountsWithoutCommonNotation`, `refusesLastAmountThatMayBeCut`,
`checksLastCellDespiteOtherCurrencysTotalAndShorterCells` and `refusesTotalRowWithAccountNumber`.
