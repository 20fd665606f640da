# A new cluster asked for a sign-off, and refused cancellations

**Found by** a model, testing the [wait before the first payment](first-read-misses-earlier-system.md).

**How it showed.** During the first lag bound, `status` told the operator to review an incident. Cancellations got 503 with the advice to pause, and without a pause all 20 payouts were paid.

**Cause.** The first ledger now stays open for the whole bound.

**Fix, of the status only.** The primary reports `awaits_first_read`. `status` then shows `receipt_log_unread`, and says how to stop a payout.

**Still open.** The refusal stays, and removing it was not tried. A confirmed cancellation states that the key is unpaid, and the employer then pays a corrected file under new keys.
Before the bound, a log that hides an earlier system's payment of that key equals an unused one, so such a confirmation could pay twice.
A stop that is recorded at once and confirmed after the bound would be safe, but needs a new record.

**Tests.** `AssessmentTest.requestsNoSignOffDuringTheFirstRead`. `FirstReadTest.cancelsAPayoutDuringTheFirstLagBound` is expected to fail.
