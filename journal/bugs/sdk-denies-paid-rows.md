# The SDK reported paid rows as not committed

**Found by** a model, testing the clients.

**Symptom.** A paid run of 1,200 rows was submitted again with one further row that had a finding. All 1,200 got `precondition_failed` and `NOT_COMMITTED`. With 900 rows they replayed.

**Cause.** The SDK gave every row of a refused file the file's problem.

**Fix.** It looks the keys up without staleness, and sends the stored ones, which can create nothing. If a lookup fails, the row's outcome is unknown.

**Rejected.** Sending all rows and letting the router refuse the new ones: each batch would be checked as a file of its own.

**Cost.** One lookup for each batch of a refused run.

**Tests.** `RunAdmissionTest.replaysTheStoredRowsOfARefusedRun`.
