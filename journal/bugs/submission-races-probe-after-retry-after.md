# Payouts were sent at the end of an outage's `Retry-After`

**Found by** a model, testing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**How it showed.** A read of the log got 503 with `Retry-After: 12`, and 2,000 payouts were submitted during that pause. At its end the bank was still down, and all became `uncertain`. Release 0.5.0 did the same.

**Cause.** The pause also delayed the probe, so the adapter was ready when it ended. A load balancer without latency hid the bug, because the next read renewed the pause first. With 100 ms it showed.

**Fix.** A 5xx with `Retry-After` makes the adapter unready until a probe passes. That alone would stop a bank without limit headers whose log stays down.
So once a probe has passed, a lookup that returns a list also ends an outage in which the log gets a 5xx.

**Cost.** Sending resumes one probe later.

**Test.** `LoadBalancerOutageTest.isNotReadyAtTheEndOfTheRetryAfterOfAnOutage`.
