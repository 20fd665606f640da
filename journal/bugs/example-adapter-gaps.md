# The example adapter lost submissions, and stopped reading the log

**Found by** a model, running the unchanged example against a mock bank.

| How it showed | Cause | Fix |
|---|---|---|
| 2,212 of 3,000 payouts became uncertain. | `HttpURLConnection` reused connections that the bank closed without a `Connection: close` of its own. | `http.keepAlive` is off. `disconnect` was rejected, because another thread can take the connection from the cache first. |
| A return was never recorded after a cursor expired. | The example never reported `CURSOR_REJECTED`. | It does, for the statuses of the built-in adapter. |
| By reading, a lookup's first page passed as the whole. | It ignored `next_cursor`. | It reads every page. |

It also validates receipts, and obeys `not_processed_statuses`, as the built-in adapter does.

**Cost.** The property applies to the whole gateway, in which nothing else uses `HttpURLConnection`.

**Test.** `CheckAdapterCommandTest.exampleReadsEveryLookupPageOnItsOwnConnectionAndReportsRejectedCursor`.
