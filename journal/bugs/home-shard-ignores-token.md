# Employers, held runs and pay files ignored the session token

**Found by** a model, checking histories with forced failovers.

**Symptom.** After a forced failover, a session with its latest token read an employer's version 1 after 2, and `awaiting_approval` after `released`, instead of `token_lost`.

**Cause.** All requests to a home shard went through `AdminClient.sendToPrimary`, which neither sends nor advances a token. The primary checked none for them.

**Fix.** They all go through `sendWithToken`, and the reply has the primary's applied position. A token that the applied state satisfies needs no witness round. Any other is checked again after one.

**Rejected.** `sendInSession` as it is. It marks the outcome unknown once a change is answered, and a home shard reports a refused file or a version conflict inside a successful reply.

**Cost.** A session that has declared a file gets `token_lost` after losing it, where it got `not_found`. A home shard of release 0.7.0 still ignores the token.

**Tests.** `HomeTokenTest` and `HomeSessionTest.refusesTheTokenOfALostEmployerUpdate`.
