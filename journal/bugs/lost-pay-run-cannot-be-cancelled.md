# A pay run that a restore lost could not be cancelled

**Found by** a model, turning the manual's limits into tests.

**How it showed.** A run began and was cancelled after the backup. After the restore, the repeated cancellation got `not_found`, and the 40 payouts that a client then submitted to the run were paid.

**Cause.** The router refuses an unknown ID, so that a typing mistake does not look like a stopped run. Payouts that are rebuilt from receipts name no run.

**Fix.** An unknown ID is accepted while any shard waits for lost orders, and later with `allow_unknown`. The command says when the run has no payouts.

Accepting it for ever after a restore, or during any pause, was rejected: operators usually pause before they cancel, which is when a wrong ID does most harm.

**Cost.** Until the resume, a mistyped ID is accepted, and that ID can then never be paid.

**Test.** `BackupIT.paysEveryoneOnceAcrossARestore`.
