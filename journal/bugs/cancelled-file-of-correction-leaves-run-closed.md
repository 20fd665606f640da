# Cancelling the first file of a correction left the run closed

**Found by** a model, testing corrected files.

**Symptom.** Two runs had `--corrects january`, and the first was cancelled. Its successor, without an option, repeated a too-late wage of January.

**Cause.** The last closure decided whether a run was open.

**Fix.** Any closure by a run that is cancelled and open reopens it. A later `--close-run` overrides that.

**Cost.** A successor with `--corrects january` cannot be told from a further file, so it does not close the cancelled one. A note names that run.

**Test.** `CorrectedFileIT.checkCancelledFirstFileOfCorrection`.
