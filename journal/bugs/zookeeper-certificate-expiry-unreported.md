# ZooKeeper's certificates expired without a warning

**Found by** a model, issuing short-lived certificates from a deployment's own authority.

**Symptom.** No gauge or condition named them. Open connections kept working, and at the next election two healthy coordinators formed no quorum.

**Cause.** The list of watched certificates lacked the coordinator's key store and trust store, and a gateway's client certificate for the bank.

**Fix.** They have the purposes `zookeeper`, `zookeeper_authority` and `provider_client`. The last follows the gateway's open adapters, so a renewal ends its warning without a restart.

**Cost.** None.

**Tests.** `HealthIT.publishesTheExpiryOfTheZooKeeperCertificates`. The gateway's certificate has no test of its own.
