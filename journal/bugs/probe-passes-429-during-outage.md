# A load balancer's 429 passes the probe during an outage (open)

**Found by** a model, testing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**How it showed.** A load balancer admitted one request in 200 ms, and answered those with 502. Every probe got a 429 and passed. Of 2,000 payouts, 1,000 became `uncertain` without limit headers, and 2,000 with them.

**Cause.** A 429 counts as the bank's answer, so that ordinary throttling does not stop a working gateway.

**Not fixed.** A throttled probe could fail after a failed request, and resume at the throttled step. But while other gateways use the whole quota, one failed request could then stop a gateway for many backoff intervals.
That needs a test under throttled load, and was not tried.

**Test.** `LoadBalancerOutageTest.isNotReadyIfTheLoadBalancerThrottlesAProbeDuringAnOutage`, expected to fail.
