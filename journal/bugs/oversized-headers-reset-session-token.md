# A 431 reply reset the session's token

**Found by** a model, testing reads and tokens.

**Symptom.** A client that kept the latest token, as the manual says, missed its own write after one request with oversized headers.

**Cause.** Every reply had a token. The headers of that request were never parsed, so its reply had the empty one.

**Fix.** A reply to a request whose headers were not read has no token.

**Tests.** `ApiServerTest.answersOversizedAndMalformedHeadsWithProblems`, which had demanded the header.
