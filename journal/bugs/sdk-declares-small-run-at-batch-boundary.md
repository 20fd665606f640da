# The SDK refused a small run that crossed a batch's end

**Found by** a model, testing the fixes of pay files. It was a regression of the stricter rule for declared files without a period.

**Symptom.** One call had two runs of 600 rows. On the next payday, the second was refused. Alone it passed.

**Cause.** Batches had 1,000 rows, so the second run was divided, and therefore declared.

**Fix.** A batch ends before a run that fits into the next one. Runs whose rows are interleaved are still declared.

**Tests.** `RunAdmissionTest.declaresNoRunThatFitsIntoOneRequest`.
