# The correction of a correction repeated a respelled wage of the first run

**Found by** a model, testing the latest fixes of `pay`.

**Symptom.** The run `first` paid `x-0417`, and its correction `second` was cancelled too. A file with `--corrects second` paid `x-417`.

**Cause.** Closures point only from `first` to `second`, and no account of the file led to `first`.

**Fix.** The accounts of each related run, stopped ones included, are searched for further open runs.

**What remains.** If `second` has respelled every ID too, the two runs share no account. Guessing spellings again would only narrow that.
Closing it needs a record on the correction's run, written before its first payout, which the API lacks. That was not built.

**Cost.** Up to two more bulk lookups for each 1,000 accounts of a related run.

**Tests.** `CorrectedFileIT.refusesRespelledTooLateRowOfFirstOfTwoCancelledRuns`. `refusesRespelledTooLateRowOfRunThatSharesNoAccountIdWithItsCorrection` is expected to fail.
