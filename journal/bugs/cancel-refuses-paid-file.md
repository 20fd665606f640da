# `cancel --file` refused a file that `pay` had accepted

**Found by** a model, testing the command line on a real cluster.

**Symptom.** `cancel --file` with the payroll file exited with 9, stopped nothing, and blamed a restore. The file had a total row, a key written `="k1"` or `'k1`, or padded keys and a column named `version`. `reissue` and `write-off` share the code. With an empty `version`, a key such as `#4` was skipped as an export's closing row.

**Cause.** `KeyFile` read every file by the rules of an export, and `pay` has other rules.

**Fix.** A file with the required columns of `pay` and without `shard` is a payroll file. Its total rows are skipped, and its keys are read as `pay` reads them. If no payout has such a key, the export's reading of the cell is tried, because the file may be an export with deleted columns. For other lists the order is the reverse. A whole export has one reading.

**Rejected.** Skipping every row that `ControlTotals.isTotalRow` accepts would drop `k2,1.00,total` from a list without account numbers. Keeping the apostrophe first in every file would make a report's `'1` select the key `'1` instead of `1`.

**Cost.** A second lookup for a cell whose first reading is unknown. While the first reading's shard is unavailable the second is not tried, so such a row can end as `not_found`, and the command must be repeated.

**Test.** `CancelPayrollFileTest`.
