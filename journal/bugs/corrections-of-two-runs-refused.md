# The second correction of two cancelled runs was refused

**Found by** a model, testing the fix for [two corrections of one run](two-corrections-pay-stopped-wage.md), which caused it.

**Symptom.** A run of wages and a run of bonuses were cancelled. Both corrected files named both runs in `--corrects`. Every row of the second was refused as "a wage of another correction", although it was unpaid.

**Cause.** Every payout of a correction was counted against the stopped wages of one run at a time.

**Fix.** An account's only new row is exempt from that count if it and each payout of the corrections equal different stopped amounts of the corrected runs. So the account gets no more than was stopped.

**Rejected without a trial.** Adding up the stopped wages of all corrected runs would accept the first wage again with a changed amount, in place of the bonus.

**Cost.** None.

**Still open.** The row is still refused if an amount has changed, if both runs stopped the same amount, or if the file has several rows for the account.
It is also refused if the next period's run counts as a correction, because it equals a wholly stopped run or has one corrected row added. A payout does not name the stopped wage that it pays, so these cases equal a repetition. No fix was tried for them.

**Test.** `CorrectedFileIT.paysStoppedWagesOfTwoRunsInTwoCorrections`. `paysChangedWageOfSecondRunInSecondCorrection` is expected to fail. The other open cases have no test.
