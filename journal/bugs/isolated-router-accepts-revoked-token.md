# A router that started in an isolated site accepted a revoked token

**Found by** a model, testing credentials under a partition.

**Symptom.** West was cut off, a token was revoked in east, and the west router started. The token read payouts there. Separately, `credential list` showed credentials that another router had revoked.

**Cause.** The router trusted one coordinator that had met another at any time since its own start. A router stores others' revocations as hashes beside the credentials, and the list ignored them.

**Fix.** The router needs the copies of two coordinators from after its own start: directly, or through one that states the age of its last copy of another. The list omits revoked credentials.

**Rejected.** Only direct replies, which would stop a router that reaches only its own site's coordinator. An option to trust one coordinator: after the loss of two sites nothing fails over without a second coordinator either, and an empty one suffices for the router.

**Cost.** While two coordinators are down, no router can start. A router that is already running in an isolated site still learns of a revocation only when the partition ends, or from its own file.

**Tests.** `RecordReplicaTest` and `CredentialCommandTest.listsNoCredentialThatAnotherRouterHasRevoked`.
