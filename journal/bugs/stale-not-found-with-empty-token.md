# A token without entries got a stale 404

**Found by** a model, checking a record of requests.

**How it showed.** A session's first reply was a 404, whose token has no entry. With that token and a budget, the session got 404 for a key that had been acknowledged to another client.

**Cause.** `ClientRead` demanded a [current absence](stale-not-found-with-token.md) only if the token had an entry. Tokens are opaque, so the client could not know that.

**Fix.** `ReadOptions.hasToken` says whether the request had a token. Bulk lookups use the same options.

**Cost.** Such a 404 needs a freshness proof or the primary, as with any other token.

**Test.** `EmptyTokenTest`.
