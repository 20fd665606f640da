# One 429 of a proxy made `pay` skip the check of its file

**Found by** a model, testing the pay command.

**Symptom.** A proxy answered the first request with 429 and `Retry-After: 1`. A paid file of 1,050 rows, repeated without its key column, paid its last 50 rows twice. A corrected file with a too-late row had its other rows sent.

**Cause.** The check made one immediate retry, which [failed unsent](pay-ignores-retry-after.md) within the delay. The check then ended, and the submissions refused single rows instead of the file. Separately, a concurrent proxy error without `Retry-After` erased the delay.

**Fix.** An unanswered check is repeated until the retry timeout. After that, `pay` exits with 6, and neither registers keys nor submits a row. A later reply cannot shorten a delay.

**Rejected.** Only waiting: a delay just over the retry timeout would still skip the check. Ending the job at the first late refusal: concurrent batches are already sent by then.

**Failed attempt.** The first test throttled the first lookup of every account instead of one request, and reached the retry timeout even with the fix.

**Cost.** While no router answers the check of one batch, no row is sent. A retry repeats a batch's unfinished lookups from their start, so a proxy that throttles every attempt ends the command with exit code 6.

**What remains.** A router's answer that a shard is unavailable holds back only that shard's rows. If that covers all of the first 1,000 rows, an ignored key column is detected too late for the other rows. This was shown only with a scripted router, and was [fixed later](ignored-key-column-after-the-sample.md).

**Tests.** `UnansweredCheckTest.sendsNoRowBeforeThrottledFileCheckCompletes` and `RouterSelectorTest.keepsLongerDelayAfterConcurrentReply`. `UnansweredCheckTest.sendsNoRowWithIgnoredKeyColumnAfterUnavailableSample` is expected to fail.
