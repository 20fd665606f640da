# A new bank token discarded `Retry-After`

**Found by** a model, testing the sending path.

**How it showed.** The bank answered 429 with `Retry-After: 3600`. After a rotation of the token, each gateway probed it at once.

**Cause.** A changed token opens a new adapter and a new channel, and both started without the pause.

**Fix.** The built-in adapter takes the pause from the one that it replaces, and the channel's limiter does so for any adapter. The circuit breaker still started anew, because a new
token is the usual cure for its failures. That was [a mistake](new-adapter-resets-limits.md).

**Cost.** Only a restart of the gateway now ends a pause early.

**Test.** `HttpRepliesTest.keepsRetryAfterWhenTheTokenChanges`.
