# A file that was cut before its last `replaces` cell led to a second payment

**Found by** a model, testing the pay command.

**Symptom.** A file of replacements ended after its last comma, with the right count and total. Its last row was paid as an unlinked wage. The original stayed owed, and `reissue` paid it too.

**Cause.** The [check of the last cell](expected-total-accepts-cut-identifier.md) did not cover `replaces`.

**Fix.** Without a final line break, a last `replaces` cell that is shorter than another row's refuses the file.

**Cost.** A whole file of that shape needs a final line break.

**What it missed.** A file in which no other row has a longer `replaces`. [A later fix](cut-identifier-as-long-as-the-others.md) refuses that too.

**Test.** `PayrollFileTest.refusesFileCutBeforeLastReplacesCell`.
