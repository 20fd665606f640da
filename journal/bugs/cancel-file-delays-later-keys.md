# `cancel --file` delayed its later keys, which were paid meanwhile

**Found by** a model, testing the cancellation of a file of 40,000 rows during a new cluster's first read.

**How it showed.** The command started 8 s into the wait of 300 s. When the wait ended, 16,000 keys had not reached the cluster, and the bank paid them.
With one of two shards down, nothing was cancelled on the healthy shard for 2 minutes for each 1,000 keys of the file.

**Cause.** The SDK retried each lookup of 1,000 keys, and each round of 8,000 cancellations, for a new retry timeout of 120 s, and the later keys waited.
During the first read every cancellation is recorded and gets 503, so every round took the whole timeout. `write-off --file`, which stops unsent replacements, has the same code.

**Fix.** With `--file`, both commands use a client without retries. They attempt every key once, and then make passes over the transient failures until no key has got a final result for the retry timeout.
The lookups of an unavailable shard share one timeout of at most 10 s. A lookup that no router answers, or one of `--dry-run`, keeps the whole retry timeout.

**Rejected.** Lookups without any retry would miss a wrong file after one lost request. A shared timeout of 120 s would still hold the healthy shard's cancellations for that long.

**Elsewhere.** `pay-run cancel` is one request that the router sends to all shards at once, and `outbox pause` addresses the shards in parallel. Keys given as arguments are retried for only 10 s.
`reissue` is unchanged: its delay pays nothing, and it needs each lookup to detect a later cancellation.

**Cost.** `--report` lists the keys that needed a retry after the others. If a shard is unavailable for more than 10 s, instead of 120 s, its keys are missing from the totals and from the check for unknown keys.
Each lookup of 1,000 keys still waits once for the router's reply about that shard.

**Test.** `CancelFileRetryTest`.
