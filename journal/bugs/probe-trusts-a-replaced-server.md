# The probe trusted a server that replaced the bank, and failed a bank with strict keys

**Found by** a model, reviewing the [fix for wrong URLs](wrong-url-answers-empty-list-or-429.md).

**How it showed.** A web application took over the bank's URL under a ready gateway. It passed every probe, so each probe of the circuit breaker left another payout `uncertain`.
And no gateway became ready at a bank without limit headers that rejected a lookup of `payoutdb-probe`.

**Cause.** A ready adapter accepted any answer of `/v1/limits`. The lookup had only one key.

**Fix.** The periodic probe, and the one after a failed request, now identify the API as the first one does. For a ready adapter, only an answer that is not the API's fails those steps: a 200 without a list, a 404 or a 405.
A rejected lookup is repeated with a UUID, with no key, and with the first key of the bank's own log. A rejection itself still identifies nothing.

A server that answers everything with 429 cannot be told from the bank when it throttles. Its payouts used to need an operator after ten minutes. Their
[lookups now go on](overtaken-false-refusal-pays-twice.md), so they are paid once the bank is back.

**Cost.** Two more requests in those probes, at a bank without limit headers. What a gateway sends between the takeover and the next probe stays `uncertain`, because nothing shows the takeover before a request fails.

**Tests.** In `HttpBankProviderTest`: `isNotReadyOnceAWebApplicationHasReplacedTheBank`, `becomesReadyAtABankWithoutLimitsThatRejectsTheProbeKey` and `becomesReadyAtABankThatAcceptsOnlyKeysOfItsOwnForm`.
