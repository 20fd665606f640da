# The SDK ignored a load balancer's `Retry-After`

**Found by** a model, testing the clients.

**Symptom.** A proxy answered 429 with `Retry-After: 5`, and got seven retries within those 5 s.

**Cause.** The SDK trusts nothing in a reply that is not a router's, which is right for the outcome. But waiting says nothing about an outcome. A batch that was split after a 413 also lost the delays of its halves.

**Fix.** The header counts whoever sent it, and a split batch waits for the longer delay.

**Cost.** None.

**Tests.** `PayoutdbClientTest.makesNoRetryBeforeAProxysRetryAfter` and `makesNoRetryBeforeTheRetryAfterOfAHalfBatch`.
