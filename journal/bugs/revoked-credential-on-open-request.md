# A revoked credential still paid on requests that it had begun

**Found by** a model, testing the router.

**Symptom.** A client sent the headers of five batches, its credential was revoked, and 70 s later it sent the bodies. All 500 payouts were paid.

**Cause.** The credential was checked once, with the headers. The body's timeout belonged to its heap reservation, and a small body makes none, so it could take forever.

**Fix.** The check is repeated when the body ends, before the handler sees it, and before each further part of a streamed reply, so that an export or a
backup stops too. Every body has a timeout of 60 s.

A timeout alone would have left a window of 60 s, where one second is promised.

**Cost.** One more SHA-256 and one timer for each POST, not measured. A stream is also cut off if the credential file becomes unreadable meanwhile.

**Tests.** `ApiServerTest.refusesABodyThatEndsAfterItsCredentialWasRevoked`, `cutsAStreamOffWhenItsCredentialIsRevoked` and `endsASmallIncompleteBodyAtTheTimeout`.
