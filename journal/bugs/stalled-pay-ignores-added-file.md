# A stalled `pay` went on although another file had paid its workers

**Found by** a model, while it fixed [concurrent added rows](concurrent-added-rows-pay-twice.md). It was a known issue.

**Symptom.** One command recorded the key of `00533`, and could not submit it for over 15 s. Another added `533` with `--add-rows`. The first then paid the worker too.

**Cause.** The second command takes such rows for abandoned, and the first never learned of that.

**Fix.** A command that has created no payout for 15 s reads the manifest's version before each submission. If it has changed, the command exits with 6, and its rerun compares the unsent rows with the run.

| Rejected option | Why |
|---|---|
| Let `--add-rows` wait without a limit | One rejected row would block every later file of the run. |
| Let it compare its rows with the recorded keys | The manifest has no account or amount, and its keys cannot be listed. Two killed files would also refuse each other for good. |
| Let the stalled command increment the version | An ordinary failover would turn a run into one with several files, whose reruns need every shard. |

**What remains.** The read and the submission are two requests. Both commands still pay if the stall begins between the read and the commit, as when a proxy holds the batch,
or if the first resumes between the other's comparison and its registration. Only the shards could close that, by refusing a submission with an outdated version. One shard has the manifest, so that needs a new protocol.

**Cost.** After 15 s without a new payout, each batch makes one more read, and needs the manifest's shard. Such a command also stops if the other file was harmless.

**Tests.** `StalledPayTest`. `InputRulesIT.paysWorkerOnceIfStalledSubmissionArrivesAfterAddedRow` is still expected to fail.
