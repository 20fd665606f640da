# The probe passed while the bank was down behind its load balancer

**Found by** a model, testing the gateway behind a load balancer.

**How it showed.** The load balancer answered `/v1/limits` itself with 404, and every other path with 502. After 30 s of failed log reads, `status` still said OK.
A payroll was then submitted, and 4,000 of 4,000 payouts became `uncertain`.

**Cause.** So that [one failed read](probe-trusts-a-replaced-server.md) would not stop a working gateway, a ready adapter passed any status of the log but 404 and 405, however often it repeated.
And limit headers passed a probe by themselves, also the first one, although they only identify the API and do not show that the bank is up.

**Fix.** A probe needs an answer from one of the bank's two required reads. If the log gets a redirect, a 401, a 403 or a 5xx, the probe sends a lookup, and fails if that fails too.
After limit headers it does the same, and there a 404, a 405 or no reply from the log also leads to the lookup. The probe of a slow submission is still one request.

**Rejected, without a trial.** Failing after two successive failed log reads stops all payments at a bank whose log alone is broken, and leaves the gateway ready until the second probe.
Shrinking the circuit breaker's window instead leaves one payout `uncertain` at each of its attempts.

**Cost.** One more request in each probe at a bank with limit headers. A bank whose log and lookups both fail gets no payouts, even if it would accept them.

**Limit.** What a gateway sends before a read has failed and the next probe has ended still becomes `uncertain`. A [429 counts as the bank's answer](probe-passes-429-during-outage.md). Any 200 did too, until a [later fix](probe-passes-maintenance-page.md).

**Tests.** `LoadBalancerOutageTest`. `HttpRepliesTest.probesOnceWhileIdle` asserted a first probe of one request, which a load balancer can pass alone. It now asserts the exact requests of one probe.
