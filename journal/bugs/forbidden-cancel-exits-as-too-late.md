# `cancel` without the role exited as if it were too late

**Found by** a model, testing credentials.

**Symptom.** `cancel`, `reissue` and `write-off` exited with 4 instead of 8, so a script could not tell that the payout could still be stopped.

**Cause.** Every final error of a key counted as that key's result.

**Fix.** A 401 or a 403 ends the command.

**Tests.** `CancelPayrollFileTest.exitsWithTheCodeOfAMissingRole`.
