# The SDK dropped the token of a refused replacement

**Found by** a model, testing the SDK.

**Symptom.** Under replication lag, `submitPayout` with `replaces` was refused because the original was `paid`. The session's next `findPayout` returned `pending`.

**Cause.** The router's token covers that refusal, but the SDK took an error's token only from a 404 or a 409, and this refusal is a 400. The router's fix had been tested without the SDK.

**Fix.** The SDK also takes the token of an error about the field `replaces`.

**Cost.** None.

**Test.** `PayoutdbClientTest.adoptsTheTokenOfARefusedReplacement`.
