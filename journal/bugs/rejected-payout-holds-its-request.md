# One rejected payout held the others of its request for three lag bounds

**Found by** a model, reviewing the [fix for lagging lookups](lagging-lookup-after-refusal.md), which caused it.

**How it showed.** On an idle cluster, the bank rejected a request for one bad payout. The valid ones waited 5 minutes, and again for each smaller request that held the bad one.

**Cause.** A refusal is verified promptly only by the receipt of a request that was sent after it. The shard sent all that it had at once, so no such request existed.

**Fix.** While refusals are expected, a batch leaves one payout in the queue. The last payout is sent only when no batch of several payouts awaits its answer. So it
follows any refusal, and its receipt ends the wait. The same happens in each round of the isolation. No rule of the verification changed.
Refusals are expected if `not_processed_statuses` is set, and for a minute after a rejection was verified. At first the deferred payout verified a 429 too, which [paid twice](deferred-payout-verifies-false-429.md). `refusal_unverified` now says that a later payout ends the wait.

| Option | Why not |
|---|---|
| Trust a 422 sooner than a 429 | The earlier fix paid twice with that, after a false 422. |
| Resend one refused payout as the probe | After a false refusal it pays that worker twice. |
| Send the smaller requests one after another | The bad payout can be in the last one, and the first wait stays. |
| Always defer the last payout | Every burst would pay for it, although most banks reject no request. |

**What remains.** One lag bound passes if the deferred payout is bad too, if one request merged shards that had a single payout each, or at the first
rejection of an adapter without `not_processed_statuses`. The bad payout itself needs four bounds on an idle cluster to reach its fifth rejection.

**Cost.** One more request for each shard's burst, and its last payout is later by one answer of the bank, or by about 3 s if the bank is slower.

**Test.** `RefusalTest.paysTheValidPayoutsOfARejectedRequestOnAnIdleCluster`.

**Superseded.** A later request [no longer verifies a refusal](overtaken-false-refusal-pays-twice.md). That entry names the present tests.
