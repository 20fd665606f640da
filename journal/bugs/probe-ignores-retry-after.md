# The probe sent a lookup before `Retry-After`

**Found by** a model, testing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**How it showed.** A gateway started during an outage. The probe's read of the log got 503 with `Retry-After: 12`, and its lookup followed at once.

**Cause.** Only the first request of a probe checked the pause.

**Fix.** Every request of a probe waits for the end of the pause.

**Tests.** In `LoadBalancerOutageTest`: `sendsNoLookupBeforeRetryAfter` and `becomesReadyAfterRetryAfterIfOnlyTheLogFails`.
