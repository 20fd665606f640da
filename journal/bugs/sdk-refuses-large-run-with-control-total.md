# With `require_control_total`, the SDK could not pay a large run

**Found by** a model, testing the clients.

**Symptom.** The five documented steps paid 0 of 1,001 rows.

**Cause.** `submitPayouts` declares a run that spans batches, also after the program has. That second declaration had no control total.

**Fix.** After that refusal, the SDK checks in a dry run that every row is admitted already, and then sends them. Otherwise the refusal stands.

**Rejected.** Stating the row count as the control total, which was the tester's suggestion. A truncated list would then have been shown as `verified`.

**Tests.** `RunAdmissionTest.paysAnAdmittedFileThatNeedsAControlTotal` and `inventsNoControlTotalForNewRows`.
