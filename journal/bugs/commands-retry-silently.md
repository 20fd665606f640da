# Long commands retried for 120 s without naming the cause

**Found by** a model, testing the operator's commands after a forced failover.

**Symptom.** Before `ledger confirm-fence`, `audit` and `export` showed a stalled progress line, and `reissue --all` nothing. They named the cause only when they exited.

**Cause.** The refusal is a transient `shard_unavailable`, which the SDK retries without telling its caller. Any other long outage, also of the bank, looked the same.

**Fix.** `ClientOptions.setFailureListener` gets each transient error. A command whose retry timeout exceeds 10 s prints the first one, and then one every 10 s for each error code.
`pay` keeps its own notes.

**Rejected.** Failing at once on this refusal. It can end without the user, when another operator confirms the fence.

**Cost.** A command that succeeds after a retry has a note on standard error.

**Test.** `RetryNotesTest`.
