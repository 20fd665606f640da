# New ZooKeeper certificates stopped a coordinator whose address change was pending

**Found by** a model, testing the reload of ZooKeeper's certificates.

**Symptom.** The coordinator stopped with `memberIndex=-1 is outside [0, 3)`, and with exit code 0.

**Cause.** It looked for its entry of the start in the present topology file. An exception in the reload loop ended the main thread, and the shutdown hook reported an orderly stop.

**Fix.** The list of members takes the own entry from the start, by process name. An exception in the reload loop of any process is a fatal error, with exit code 70. The next start then repairs a damaged database as usual.

**Cost.** None.

**Test.** `CoordinatorFaultIT.reloadsZooKeeperCertificatesWhileItsAddressChangeIsPending`. The exit code has no test.
