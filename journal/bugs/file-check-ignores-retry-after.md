# The check of a file ignored a router's `Retry-After`

**Found by** a model, reading the pay command.

**Symptom.** A router refused the lookups of a file's check with `Retry-After`, and got them again at once, and then every 0.5 s.

**Cause.** [The delay](pay-ignores-a-routers-retry-after.md) applied only to the submissions. The check has its own retries.

**Fix.** They wait for the same delay. If it ends after the retry timeout, `pay` exits with 6 at once, and sends nothing.

**Cost.** A refused check is repeated up to 3 s later.

**Test.** `PayRetryAfterTest.repeatsNoFileCheckBeforeARoutersRetryAfter`. `CancelledRunCheckTest.refusesWholeFileAfterRouterWasOverloaded` relied on the bug: it expected a
retry after `Retry-After: 3600`. Its router now states 1 s, and its assertions are the same.
