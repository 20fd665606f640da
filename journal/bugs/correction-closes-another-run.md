# January's correction also closed February

**Found by** a model, testing corrected files.

**Symptom.** Two cancelled runs had equal stopped rows. `--corrects january` closed both, and February's corrected file then repeated a too-late wage.

**Cause.** Every run with exactly the file's wages among its stopped rows was closed.

**Fix.** A run is inferred only if the command names none, and only one open run has stopped a wage of the file's accounts.

**Cost.** With two open runs, the operator must name each.

**Test.** `CorrectedFileIT.checkEqualStoppedWagesOfTwoRuns`.
