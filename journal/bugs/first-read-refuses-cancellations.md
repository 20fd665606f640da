# A new cluster asked for a sign-off, and refused cancellations

**Found by** a model, testing the [wait before the first payment](first-read-misses-earlier-system.md).

**How it showed.** During the first lag bound, `status` told the operator to review an incident. Cancellations got 503 with the advice to pause, and without a pause all 20 payouts were paid.

**Cause.** The first ledger now stays open for the whole bound.

**Fix.** The primary reports `awaits_first_read`, and `status` then shows `receipt_log_unread`. A new shard has sent nothing, so its first read no longer blocks the cancellation of a payout or a run.
At first it was also confirmed at once, which could pay a corrected file twice. It is now [deferred](cancellation-confirmed-before-first-read.md).
The reads of manifests still wait, because they rely on the absence of any payment.

**Wrong guess.** We first kept the refusal, because a corrected file under new keys pays twice if the log hides an earlier system's payment of a cancelled key.
But that needs such a payment within the last lag bound, whereas the refusal paid every cancelled payout.

**Other waits.** A change of bank opens no ledger, and never refused cancellations. After a power cut they are still refused, because the disks may be old copies that lack the payout's batch.
A pause is accepted then, and the refusal advises it.

**Cost.** A node of release 0.5.0 would ignore such a cancellation, so it must not apply the log of a later release.

**Tests.** `AssessmentTest.requestsNoSignOffDuringTheFirstRead`, `FirstReadTest.cancelsAPayoutDuringTheFirstLagBound`, and the four tests after it.
