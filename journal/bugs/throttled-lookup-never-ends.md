# A paged lookup began again at each 429

**Found by** a model, testing the gateways.

**Symptom.** At a bank with pages of 100 and 10 requests a second, none of 1,000 replacements was sent in 90 s, after 872 requests.

**Cause.** The adapter returned a later page's 429 as the result of the whole lookup, and the gateway repeated it from the first page.

**Fix.** The adapter repeats that page after `Retry-After` or a growing delay, for up to 15 s. A check of replacements that takes 8 s also halves the next one.

**Cost.** None.

**Tests.** `HttpRepliesTest.continuesALookupAtItsThrottledPage`.
