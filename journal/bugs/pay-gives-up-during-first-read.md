# `pay --pay-run` gave up during a new cluster's first read

**Found by** a model, testing a new cluster with the default settings.

**How it showed.** The command exited with 6 after 2 minutes of the 5-minute wait.

**Cause.** A new shard refuses to read a manifest until its first read ends. `pay` [extended its timeout](pay-gives-up-during-lag-wait.md) only for the wait after a restart.
`cluster up` skips the first wait, so no test of the command met it.

**Fix.** `pay` recognizes both causes, prints the one that applies, and waits up to 30 minutes.

**Rejected.** The shard could answer at once, because it accepts payouts meanwhile. But a run can be [cancelled during the first read](first-read-refuses-cancellations.md) while the log hides an earlier system's payment of a row.
The wait keeps `pay` from checking the corrected file before that receipt is visible.

**Cost.** A payroll with `--pay-run` is stored only after the wait. It could not be sent earlier.

**Test.** `PayDuringFirstReadIT`.
