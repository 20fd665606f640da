# A wrong URL that answered with JSON passed the probe

**Found by** a model, reviewing the [fix for wrong URLs](http-adapter-strands-payouts.md).

**How it showed.** Another service answered every GET with `{"status": "ok"}`. The gateway became ready, and its submissions there left payouts uncertain.

**Cause.** The probe took any JSON object for the reply of `/v1/limits`.

**Fix.** A reply with a body counts only if it has one of the two limit headers. Otherwise the receipt log must decode first, as for a bank without that endpoint.

**Cost.** One more request at the start for such a bank. Three mock banks of the tests answered their probes with other JSON, and now answer as the API says.

**Test.** `HttpBankProviderTest.isNotReadyWhileAWebApplicationAnswersEveryGet`.
