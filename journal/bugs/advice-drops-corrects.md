# The way out of a refusal dropped the check of a corrected file

**Found by** a model, testing [the refusal of a run with missing rows](cancellation-omits-rows-outside-run.md), of which it is a regression.

**Symptom.** One rejected row of a cancelled run barred `--corrects` for good. The error advised leaving the option out, "which still refuses the too-late rows".
The corrected file had other account IDs, so `pay` did not find the run, and paid four workers again.

**Cause.** A rejected row never gets a payout, so paying the file again cannot clear `missing_count`. The only way out dropped the run's name, from which the comparison starts.
The refusal for `may_omit_payouts` had the same advice since 0.5.0.

**Fix.** `--allow-missing-rows` skips only these two refusals. The messages advise it, and say to keep a rejected row.

**Rejected.** Undoing the refusal, which would bring back the double payment of rows outside the run.

**Cost.** One more option.

**Test.** `CancelledRunCheckTest.refusesRespelledTooLateRowOfRunWithMissingRows`.
