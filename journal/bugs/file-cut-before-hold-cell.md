# A file that was cut before its last `Hold` cell paid the held row

**Found by** a model, testing `pay`.

**Symptom.** The row was paid, with matching control totals.

**Cause.** The check of the last cell omitted the columns that may have instructions.

**Fix.** It covers them, at any length of the cell.

**Cost.** A whole file that ends in such a column needs a final line break, or `--ignore-column`.

**Tests.** `PayrollFileTest.refusesLastInstructionCellWithoutLineBreak`. `refusesFileCutInsideLastHolderName` is expected to fail.

**What remains.** A cut `holder_name` or `reference` is accepted.
