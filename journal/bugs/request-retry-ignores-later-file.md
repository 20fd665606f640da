# The retry of a request paid a wage that a later file had paid

**Found by** a model, testing the fixes of pay files.

**Symptom.** An API request of a run was admitted and not committed. A confirmed file then paid its wage, and the request's retry paid it again. A rejected request also made its row known, so a file with that row was partly paid.

**Cause.** A row that an admitted file has was compared with later files only in the seal of a declared file. A rejected claim counted as such a row.

**Fix.** A rejected claim admits nothing. The retry of an undeclared row is sealed again if a later file has its destination or account.

**Rejected.** Doing so for the rows of declared files too. That adds two reads to every payout of a run, and the rerun of a declared file has a seal of its own.

**Cost.** Two reads for each replay of an undeclared row, and a seal if a later file exists.

**Tests.** `PayableFileTest.refusesTheRetryOfARequestWhoseWageALaterFileHasPaid` and `refusesAFileWithTheRowOfARejectedRequest`.
