# The SDK ignored a load balancer's `Retry-After`

**Found by** a model, testing the clients.

**Symptom.** A proxy answered 429 with `Retry-After: 5`, and got seven retries within those 5 s.

**Cause.** The SDK trusts nothing in a reply that is not a router's, which is right for the outcome. But waiting says nothing about an outcome. A batch that was split after a 413 also lost the delays of its halves.

**Fix.** A proxy's delay, in seconds or as a date, applies to its own URL. A retry goes to another URL at once, and waits only if all are delayed. A split batch waits for the longer delay.

**Failed attempt.** I first applied a proxy's delay to the whole request, as a router's. A model that reviewed the fix gave one region a load balancer without a backend, which answered 503 with
`Retry-After: 120`. Every command then failed without trying the healthy region, the pause included.

**Cost.** None.

**Tests.** `PayoutdbClientTest.makesNoRetryBeforeAProxysRetryAfter`, `triesAnotherUrlAtOnceAfterAProxysRetryAfter` and `makesNoRetryBeforeTheRetryAfterOfAHalfBatch`.
