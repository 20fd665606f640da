# `cancel`, `reissue` and `write-off` took a cut-off export for the whole

**Found by** a model, reading the commands.

**Symptom.** With half of an export, `cancel --file` stopped half of the payouts and exited with 0.

**Cause.** The commands skipped the export's closing rows, and never asked whether there were any.

**Fix.** `KeyFile` refuses an export without a closing row, and any row that is cut short. Checking the digest or the count was rejected, because deleting rows in a spreadsheet is the
ordinary way to select payouts.

**Cost.** Rows that were copied out of an export with all columns need `--allow-partial-export`.

**Test.** `KeyFileTest`.
