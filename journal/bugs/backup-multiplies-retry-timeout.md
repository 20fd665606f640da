# `backup create` seemed to hang while replication was stalled

**Found by** a model, testing backups on real processes.

**Symptom.** No follower was within `--max-staleness`, and the command went on long after its retry timeout.

**Cause.** The client retried the refusal for 120 s. The loop that restarts a broken copy then repeated that five times, which takes ten minutes.

**Fix.** Only a copy that has begun is started again. A shard that cannot be opened within the retry timeout ends the command with exit code 6, the cause and the remedies.

**Cost.** To outlast a longer stall, a backup needs a higher `--retry-timeout`.

**Test.** `BackupRetryTest.failsAfterOneRetryTimeoutWhileNoFollowerIsFresh`.
