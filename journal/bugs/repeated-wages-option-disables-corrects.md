# `--allow-repeated-wages` turned off `--corrects`

**Found by** a model, testing corrected files.

**Symptom.** A row was too late in January and in February. `--corrects january` asked only about February, and advised `--allow-repeated-wages`, which paid the row again.

**Cause.** That option skipped the whole check, and a row kept its first error.

**Fix.** The option answers only the question about runs that the file does not correct. A definite refusal replaces that question.

**Cost.** The option no longer saves the lookups, or permits `--corrects` with a run that may omit payouts.

**Test.** `CorrectedFileIT.checkCorrectionWithRepeatedWagesAllowed`.
