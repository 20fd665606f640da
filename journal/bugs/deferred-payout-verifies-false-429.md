# A deferred payout verified a false 429

**Found by** a model, testing the [fix for rejected payouts](rejected-payout-holds-its-request.md), which caused it.

**How it showed.** The bank answered a request of 49 payouts with 429, processed it, and showed its receipts after 6 s. The deferred 50th was visible at once, and the 49 were paid twice.

**Cause.** A later request proves a refusal only if it does not overtake the refused one. The fix made such a request after every burst, and one of a single payout, which overtakes most easily.
I had assumed that a further later request was as safe as the natural ones.

**Fix.** A deferred payout verifies only a rejection of the request's content: a 400, 403, 422 or 451. After any other refusal it does not count, on its own shard or, as the gateway's
control key, on another. A 429 also no longer starts the deferral. The deferred batch is recognized by its payout's age, so a new primary knows it too.

**What remains.** A bank that rejects a request's content with a status of `not_processed_statuses`, processes it nevertheless, and shows a later request first, is paid twice.
That now also holds on an idle cluster. Without it, every bad payout would hold its request for the lag bound. Under load, natural later requests have this risk after any refusal. A [later entry](overtaken-false-refusal-pays-twice.md) has the attempt to fix it.

**Cost.** The last throttled request of a burst waits for the lag bound again.

**Test.** `RefusalTest.verifiesNoThrottledRequestByADeferredPayout`.

**Superseded.** A later request [no longer verifies a refusal](overtaken-false-refusal-pays-twice.md). That entry names the present tests.
