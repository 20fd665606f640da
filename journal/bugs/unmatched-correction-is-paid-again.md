# Two corrections paid one wage, if the first had not matched it

**Found by** a model, testing the clients.

**Symptom.** A correction turned a wage into a split deposit, and was confirmed. A second correction had the wage without a split, matched it, and paid it again.

**Cause.** A row that matched no stopped wage left no trace at that wage.

**Fix.** A correction gets `cancelled_run` if another file that corrects the same run has an unmatched row for its account, or for its destination and `split`. The index by account finds that row.

**Rejected.** `too_late`: the unmatched row may be a new garnishment, and the wage could then never be corrected. Recording the row as a corrector of all the account's wages would have taken them from the matched rows of its own file.

**Tests.** `RepeatedWageTest.refusesASecondCorrectionOfAWageThatTheFirstDidNotMatch`.
