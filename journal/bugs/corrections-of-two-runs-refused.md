# The second correction of two cancelled runs was refused

**Found by** a model, testing the fix for [two corrections of one run](two-corrections-pay-stopped-wage.md), which caused it.

**Symptom.** A run of wages and a run of bonuses were cancelled. Both corrected files named both runs in `--corrects`. Every row of the second was refused as "a wage of another correction", although it was unpaid.

**Cause.** Every payout of a correction was counted against the stopped wages of one run at a time.

**Attempt.** An account's only new row was exempt from that count if it and each payout of the corrections equalled different stopped amounts of the corrected runs.
A model that tested it cancelled a wage of 1,000 and its correction of 1,100, and then paid both amounts. Two versions of one wage are stored like a wage and a bonus. The attempt was undone.

**Rejected without a trial.** Adding up the stopped wages of all corrected runs would accept the first wage again with a changed amount, in place of the bonus.

**Still open.** The row is refused, with advice on how to pay it. So is a row after the next period's run counts as a correction, because it equals a wholly stopped run or has one corrected row added.
A payout does not name the stopped wage that it pays, so these cases equal a repetition.

**Tests.** `CorrectedFileIT.refusesSecondCorrectionOfTwoRunsForOneAccount` shows the double payment that the attempt allowed. `paysChangedWageOfSecondRunInSecondCorrection` is expected to fail.
