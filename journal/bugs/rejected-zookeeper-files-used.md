# A coordinator used rejected ZooKeeper files after the next election

**Found by** a model, testing the reload of ZooKeeper's certificates.

**Symptom.** A coordinator reported that it kept its previous certificates. After the leader was killed, it served no request.

**Cause.** ZooKeeper's client reads the key store and the trust store again for each session.

**Fix.** ZooKeeper gets copies in the data directory, which only a start or an accepted change replaces. A temporary directory would not do, because the system may clean it while the process runs.

**Cost.** A coordinator's data directory holds a copy of its ZooKeeper key, with mode 0600.

**Test.** `CoordinatorFaultIT.keepsItsZooKeeperCertificatesAcrossAnElection`.
