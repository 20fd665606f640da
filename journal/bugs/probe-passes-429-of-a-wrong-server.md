# The probe passed a 429 after it had found the wrong server

**Found by** a model, reviewing the [earlier fix](probe-trusts-a-replaced-server.md).

**How it showed.** An adapter that had detected a web application at the bank's URL became ready again when that answered 429.

**Cause.** A 429 passed once any probe had ever passed.

**Fix.** An answer that is not the API's clears that fact.

**Cost.** After such an answer, a bank without limit headers gets no payouts while it throttles the probes.

**Still open.** A server that answers only with 429 gives the same replies as a bank that throttles.

**Tests.** `HttpBankProviderTest.staysUnreadyWhenTheServerThatReplacedTheBankThrottles`. `isNotReadyOnceAServerThatOnlyThrottlesHasReplacedTheBank` is expected to fail.
