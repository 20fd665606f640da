# A rebuilt payout keeps every earlier run flagged (open)

**Found by** a model, testing restores on real processes.

**Symptom.** After a restore, the rerun of a corrected file with `--corrects` was refused, and the stated remedy changed nothing. After a lost `reissue --all`, an unrelated run kept `may_omit_payouts`.

**Cause.** A payout that is rebuilt from its receipt has no known run, so every earlier run is flagged until it is submitted again. The corrected file's own rows were such payouts, and a repeated `reissue --all` selects nothing.

**Fix.** Not attempted. The refusal now names a way out: without `--corrects`, too-late rows are still refused while the run is open. Next to try: submit a file's known keys before that check, and count no rebuilt reissue.

**Cost.** None.

**Test.** `BackupIT.doesNotFlagARunThatTheBackupHasWhole`, which is expected to fail.
