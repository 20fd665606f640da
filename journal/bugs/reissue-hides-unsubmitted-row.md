# A reissue hid a released run's unsubmitted row

**Found by** a model, testing holds.

**Symptom.** A client died before its last row, and another worker's payment was reissued. `pay_runs_incomplete` was never raised, and the list of runs had `missing_count=0`.

**Cause.** Both compared the number of declared rows with that of all payouts.

**Fix.** Both also compare the declared rows without `replaces` with the payouts that replace none of their run, in `RunPayoutCounts`.

**Rejected.** Counting keys exactly, as the read of one run does. That reads every key of a run with a reissue, and the alarm would repeat it every 10 seconds.
Subtracting the declared replacements instead would have raised false alarms for the files of 0.7.0, which lack that count.

**Cost.** The count is still a lower bound. A reissue can hide an unsubmitted row that has `replaces`, or one of a file that 0.7.0 admitted. `pay-run show` finds those.

**Tests.** `PayDateTest.reportsAnUnsubmittedRowAlthoughAnotherRowIsReissued`.
