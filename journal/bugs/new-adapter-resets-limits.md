# A new token or URL reset the limits of a bank

**Found by** a model, testing the fixes of the sending path.

**How it showed.** With `max_in_flight_payouts` at 700 and a bank that never answered, 700 payouts were uncertain. Each rotation of the token added 700. Separately, after a change to
another URL of the same bank, the gateway probed it before its `Retry-After`.

**Cause.** Each adapter's channel had its own circuit breaker, which counts the payouts in flight. The pause was [passed on](token-change-forgets-retry-after.md), but only between adapters
with the same provider ID, which contains the URL.

**Fix.** `ProviderSource.isSameBank` follows `same_bank_urls`. The channels to one bank, draining ones included, share one breaker and each other's pauses, and a new built-in adapter takes the
pause of every open one to its bank. A new adapter cancels the delay of an open circuit, so a token that ends the failures still takes effect at once. A draining channel reports `bank_slow`,
because its requests now hold back its successor.

Passing on only the count in flight was rejected: once those requests time out, a new breaker would send the hung bank a full window again.

**Cost.** If the old URL hangs with a full window, the new one gets no payout until those requests time out, within 120 s. After an open circuit, a new adapter starts with one payout and not with
a full window.

**Tests.** `AdapterReplacementTest` and `ProviderAdaptersTest`.
