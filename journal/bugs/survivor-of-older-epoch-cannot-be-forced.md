# A node that had missed an epoch could not be promoted by force

**Found by** a model, testing forced failovers on real processes.

**Symptom.** The only surviving node had been down during epoch 2. The router refused `expected_epoch=1`, and the node refused 2, until the router was restarted.

**Cause.** The router remembers the dead primary's epoch, and the node demanded its own.

**Fix.** For a forced failover, the router demands exactly the epoch that it shows, and the node accepts one above its own.

**Cost.** None.

**Test.** `ForcedSelectionTest.promotesANodeThatMissedAnEpoch`.
