# Two SDK calls reported `NOT_COMMITTED` after an earlier request may have committed

**Found by** a model, reading the SDK while it tested the clients.

**Symptom.** `pauseOutbox` threw `NOT_COMMITTED` although its first pause had lost its reply. `registerKeys` did so after its key set was committed.

**Cause.** The SDK merges the outcomes of one request's attempts. These two calls send several requests, and threw the last one's exception. It is the client's form of [the router's mistake](not-committed-after-a-commit.md).

**Fix.** Both remember that a request may have committed, and then report `UNKNOWN`.

**Cost.** None.

**Tests.** `PayoutdbClientTest.keepsAnUnknownOutcomeAcrossThePausesOfOneCall` and `reportsAnUnknownOutcomeOnceAManifestsKeySetIsCommitted`.
