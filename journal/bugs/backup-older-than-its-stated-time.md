# A backup lacked orders from before its stated time

**Found by** a model, testing backups on real processes.

**Symptom.** A run was cancelled 12 s before a backup began, while the copied follower lagged. After the restore the operator repeated every order since that start. The run was pending again, and 20 workers got 40 payments.

**Cause.** `restore` named the command's start, although a follower may lag by `--max-staleness`.

**Fix.** The manifest has the allowed staleness. The commands print the start minus that as the recovery point, and the manual's steps use it. A manifest of version 1 gets the default, and the message says so.

A backup could instead wait for the primary's position. It would then fail just when a primary is down or cut off, which is when a backup is worth most.

**Cost.** An operator repeats one more minute of orders, which is harmless.

**Test.** `BackupRetryTest.statesARecoveryPointThatAllowsForTheStaleness`.
