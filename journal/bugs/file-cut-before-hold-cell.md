# A file that was cut before its last `Hold` cell paid the held row

**Found by** a model, testing `pay`.

**Symptom.** The row was paid, with matching control totals.

**Cause.** The check of the last cell omitted the columns that may have instructions.

**Fix.** It covers them, at any length of the cell.

**Cost.** A whole file that ends in such a column needs a final line break, or `--ignore-column`.

**Tests.** `PayrollFileTest.refusesLastInstructionCellWithoutLineBreak`. `refusesFileCutInsideLastHolderName` is expected to fail.

**What remains.** A cut `holder_name` or `reference` is accepted. The amount and the account are whole, and the key is the same, so the whole file pays nothing twice.

No check of the file can close that without refusing ordinary files. One that was cut to `Ann Exam` equals, byte for byte, a whole file whose last worker has that name.

| Attempt | Result |
|---|---|
| Require a final line break after those columns too | Built, and the test's file was refused. Undone, because CSV needs no final line break, and one of the two is the last column in the documented order. Every such whole file would be refused. |
| Compare the cell with the account's earlier payouts, or with the other rows | Not built. A new account has no earlier name, and `Invoice 1` beside `Invoice 12` is ordinary. |
| A control total | It covers only the count and the amounts. |
