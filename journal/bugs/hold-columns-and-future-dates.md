# `pay` paid rows that were on hold or not due

**Found by** two models, testing payroll files. `Hold (Y/N)`, `Manager Approved` and `Date of Payment` were ignored with a
warning. Under `Pay Date`, `27-02-15` and `15-Feb 09:00` were read as past, and paid five weeks early.

**Cause.** `InstructionColumn` matched whole headers against lists. Dates had no format with a two-digit year first, and any prefix of
the cell could be the date, so an hour became a year.

**Fix.** The words of a header select its rule, in any order. Words that are a flag only by themselves, such as `Paid`, are
matched after format hints are removed. `DateCells` removes a time of day, and must then parse the whole cell.
A future date under an unknown header is refused, unless the header says that it is another date, such as a period's end.

Counting every year-first reading was rejected, because `28/12/26` would then be in 2028. That reading counts only if it is nearer
to today than the others.

My first version let any word such as `next` turn the date rule off, so `Next Pay Date` passed, and it reduced `Pay Run` to the flag `Pay`. A model that
compared 180 headers with 0.4.0 found both. A date rule now needs a phrase, and beside other words, as in `Cancelled Shifts`, only a yes or a no counts.

By reading, `Amount (¢)` and `Amount (€)` were both the column `amount`. `AmountHeader` now checks the unit that the header states.

**Cost.** More columns need `--ignore-column`, such as `Exclude from pension` with a `Y`.

**Tests.** `InstructionColumnTest`, and `PayrollFileTest.checksUnitInAmountHeader`.
