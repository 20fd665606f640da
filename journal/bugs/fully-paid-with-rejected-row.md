# A run with a rejected, unpaid row was fully paid

**Found by** a model, testing the clients.

**Symptom.** One row had a mistyped `replaces`. The others were paid, and `pay-run show` exited with 0 and a verified control total.

**Cause.** Only a held file was refused for an invalid `replaces`. Any other was admitted without counting the row.

**Fix.** Every declared file with such a row is refused whole.

**Rejected.** Counting the row as missing. The run could then never be fully paid.

**Cost.** `pay` exits with 5 and sends nothing, where it exited with 4.

**Tests.** `PayableFileTest.refusesAFileWithAMistypedReplacement` and `PayRunOutcomeIT`.
