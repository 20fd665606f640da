# A wrong URL that answered with an empty list or with 429 passed the probe

**Found by** a model, reviewing the [fix for wrong URLs that answer with JSON](wrong-url-answers-json.md).

**How it showed.** The gateways started while their URL led to a server that answers every request with `{"data": []}`, or with 429. In both cases they wrote 50 of 50 payouts to it.

**Cause.** The probe accepted replies that do not identify the bank's API. Many APIs name their list `data`, and any server can throttle.

**Fix.** Without a limit header, a page of the log must be followed by a lookup whose reply has the `receipts` array. Both endpoints are required of every bank, and the
verification of a refusal already looks up unknown keys. A 429 passes only with a limit header, or once this adapter has passed a probe.
A throttled probe resumes at the throttled request, because a rate limit may never admit three requests in succession. The example adapter already probed with a lookup.

**Rejected.** A lookup instead of the log would pass a server that always answers `{"receipts": []}`. Failing every throttled probe would stop a working gateway under ordinary throttling.

**Cost.** For a bank without limit headers: one more request at the start and after an outage, and no sending until that lookup is answered. A new adapter, as after a
restart or a change of the token, repeats each throttled request after 0.5 to 30 s or `Retry-After`, and `status` meanwhile shows `bank_unavailable` with the 429.
Four mock banks of the tests took every request with a body for a submission, and now answer lookups. Their assertions are unchanged.

**Limit.** Another server with the same API passes, such as the bank's sandbox. So does one that replaces the bank under a ready adapter and answers with 200 or 429. The circuit breaker or the throttling then limits what is sent.
Repeating all three requests in every probe would find a 200, but only after a first submission, and one failed read would stop a working gateway. That was not tried.
A bank without limit headers that rejects the probe's key never becomes ready. Accepting a rejected lookup would again pass any API that has a `data` list.
`isNotReadyOnceAWebApplicationHasReplacedTheBank` and `becomesReadyAtABankWithoutLimitsThatRejectsTheProbeKey` showed both, until a [later fix](probe-trusts-a-replaced-server.md).
The sandbox stays open, and no fix was attempted. `LoadBalancerOutageTest.isNotReadyIfTheLoadBalancerRoutesToASandbox` is expected to fail.

**Tests.** In `HttpBankProviderTest`: `isNotReadyWhileAWebApplicationAnswersEveryGet`, `isNotReadyWhileAnUnknownServerThrottlesEveryRequest` and `becomesReadyAtABankWithoutLimitsThatThrottlesEverySecondRequest`.
