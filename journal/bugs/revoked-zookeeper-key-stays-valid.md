# A revoked ZooKeeper key worked until a restart

**Found by** a model, reviewing the revocation. The manual listed it as a limit.

**Symptom.** After `revoke` of a coordinator, the other two kept a member with the old key in their quorum until an operator restarted them, although they had the new authority.

**Cause.** ZooKeeper read its key store and trust store only at its start.

**Fix.** A coordinator watches both files, and restarts its embedded member when they have changed and fit together. Otherwise it keeps the old ones, and reports `zookeeper_secrets_rejected`.

ZooKeeper's own reloading was rejected, because it applies only to new connections.

**Cost.** New files cause an election, and count as a restart of that coordinator. The revocation takes effect with the new files, and not with the topology.

**Test.** `CoordinatorFaultIT.excludesARevokedZooKeeperKeyWithoutARestart`.
