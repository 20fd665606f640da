# A cut last key was accepted if no other key was longer

**Found by** a model, testing `pay`.

**Symptom.** The last cell, `jan-w1000`, was cut to `jan-w100`, which is as long as `jan-w999`. The file was accepted, so the whole file would pay that worker again.
A file that was cut before its only `replaces` was accepted too, as an unlinked wage.

**Cause.** The check compared the last cell's length with the other rows', which proves nothing where lengths vary.

**Fix.** Without a final line break or a closing quote, a last key, account ID, split or `replaces` refuses the file at any length. That is the rule for [bank numbers](cut-last-bank-number.md).

**Cost.** A whole file whose last column is one of these needs a final line break. `refusesFileCutBeforeLastReplacesCell` expected two such files to be accepted without one.
Each equals a cut file byte for byte, so they now end with a line break, and the new test expects the refusal of both shapes without it.

**Test.** `PayrollFileTest.refusesLastIdentifierWithoutLineBreakAtAnyLength`.
