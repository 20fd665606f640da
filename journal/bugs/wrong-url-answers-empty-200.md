# A wrong URL that answered with an empty 200 passed the probe

**Found by** a model, testing the [fix for wrong URLs that answer with JSON](wrong-url-answers-json.md).

**How it showed.** `provider.url` changed to a server that answers every request with 200 and no body, as a load balancer's default route does. The shard changed to it, and 100 of 100
payouts became `uncertain`.

**Cause.** The probe accepted an empty body, both as the reply of `/v1/limits` and as a page of the receipt log.

**Fix.** Both exceptions are gone. A 200 counts only with one of the two limit headers, or with a page of the log that decodes.

**Cost.** One more request at the start, for a bank whose `/v1/limits` states nothing. Three mock banks of the tests relied on the exceptions, and now answer as the API says.

**Limit.** A server that answers `/v1/receipts` with `{"data": []}`, or any GET with 429, still passes. The probe cannot tell it from a bank with an empty log, or from one that throttles.
Requiring a known receipt from a URL in `same_bank_urls` was not attempted. A [later fix](wrong-url-answers-empty-list-or-429.md) refuses both servers.

**Test.** `HttpBankProviderTest.isNotReadyWhileAWebApplicationAnswersEveryGet`, with the empty page.
