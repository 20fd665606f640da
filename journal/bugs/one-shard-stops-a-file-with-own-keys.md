# With one shard down, a file with its own keys paid nobody

**Found by** a model, testing pay runs. `pay --pay-run` exited with 6, and sent none of the healthy shard's rows.

**Cause.** The check for earlier payments looked up other spellings of all rows at once, and failed if any shard did not answer.

**Fix.** Each row passes that check by itself, mostly on its own account's shard. A row whose check gets no answer is checked again before
each attempt to submit it. Skipping the check was rejected, because the shard may come back while `pay` retries.

**Cost.** A row that fails its check late is `rejected` after other rows were sent. A row with a numeric key and a numeric account ID
usually needs every shard.

**Test.** `PayRunManifestIT.payOwnKeysWhileOtherShardIsDown`.
