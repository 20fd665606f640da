# `uncertain resolve` took a cut-off export for the whole

**Found by** a model, testing `uncertain resolve`.

**Symptom.** An export that was cut between two rows was accepted. The missing payouts stayed uncertain, and the command did not say so.

**Cause.** The [fix for `cancel`, `reissue` and `write-off`](cut-off-export-accepted.md) was in `KeyFile`, and this command has its own reader.

**Fix.** `ResolutionFile` also refuses an export without a closing row, before it changes anything. A bank's own file has no closing rows, and is read as before.

**Cost.** Rows that were copied out of an export with all columns need `--allow-partial-export`.

**Test.** `ResolutionFileTest.refusesExportThatIsCutAtAnyCharacter`.
