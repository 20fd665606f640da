# A slow shard changed an incident's ID

**Found by** `UpgradeIT`, in one run on a busy machine.

**Symptom.** A ledger had `incident-s0-e1` instead of `incident-s2-e1`. An export under that ID would later have got 404.

**Cause.** An incident is named after its first ledger. A router that met a new ledger waited only 250 ms for the other shards' ledgers, also if those shards were up.

**Fix.** That short timeout applies only to a shard that has been without a primary for longer than a failover takes. The others get the 5 s of every operator request.

**Cost.** The first read of a new ledger can wait for another shard's failover. While a shard is down, an incident's ID can still change when it returns.

**Test.** `IncidentIdTest`.
