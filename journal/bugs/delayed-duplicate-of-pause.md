# The delayed duplicate of a finished pause undid a later resume

**Found by** a model, with a proxy that delayed a request.

**Symptom.** The first attempt of `outbox pause` was delayed, the second succeeded, and the operator resumed. Then the first arrived, and the shard paid nobody. A pin, an unpin and a declaration of other systems had the same defect.

**Cause.** The router orders a pause against resumes from the moment when it reads the request. A request that is delayed before the router looks new.

**Fix.** The SDK sends one `Payoutdb-Action-Id` with all attempts of a call. The shard commits the ID with the action, keeps the newest 64 in its header, and appends no duplicate. The duplicate succeeds
while the action's effect holds, and otherwise gets `precondition_failed`, because its caller may still be waiting.

**Rejected.** `expected_version`, as for a resume: an emergency pause would need a read first, and could be refused. A field in the body: a router of release 0.7.0 refuses unknown fields, so nobody could pause during the upgrade.
IDs in the primary's memory: a failover would forget them.

**Cost.** It needs cluster version 7. The header grows by up to 512 bytes.

**Tests.** `DuplicateActionTest`, `ActionIdTest` and `PayoutdbClientTest.sendsOneActionIdWithAllAttemptsOfAPause`.
