# Rows above the header were dropped

**Found by** a model, testing payroll files. It sorted a file together with its header. `pay` paid 2 of 6 workers, `cancel --file`
stopped 1 of 4 payouts, and both exited with 0.

**Cause.** `CsvInput` took a row for a title unless nearly all its cells were filled. Two empty optional cells, or a file of
fewer than four columns, turned the check off.

**Fix.** The test is now whether the command could use the row. In a payroll, that is a number under `amount` with any other
cell, a digit under `account_number` with two others, or five filled cells. In a list of keys, it is any value in the key column.
A value with a space still counts as a title there, unless a key below has a space too, or there is no row below.

Refusing every filled row above the header was rejected, because banks' files and payroll reports have titles.

**Cost.** A one-word title above a list of keys is refused, and so is a title with a bare number under `amount`. The message
names the row.

**Tests.** `CsvInputTest`, and `PayrollFileTest.refusesIncompleteRowAboveHeader`.
