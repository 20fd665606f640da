# A repeated reply rolled a session back

**Found by** a model, testing the SDK through faulty proxies.

**Symptom.** A session submitted A, B and A again. A proxy answered the last with its stored first reply, and the session then did not find B.

**Cause.** A reply that names the payout's commit is accepted without the request's ID. Its token replaced the tokens that were sent, which it did not cover.

**Fix.** The token of a reply to another request is added, and replaces none.

**Tests.** `PayoutdbClientTest.keepsTheSessionsTokenAfterAReplyToAnotherRequest`.
