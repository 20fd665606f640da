# The change feed omitted the recovery of an unresolved payout

**Found by** a model, testing the clients.

**Symptom.** A reader saw 20 payouts as `unresolved`, without a destination. They were submitted again, and the feed showed nothing. A cancelled or paid one would have stayed so for the reader forever.

**Cause.** No update that changed the gap status was indexed, so that a failover need not write an entry for each payout of its gap.

**Fix.** Leaving the status `unresolved` is a change. Records of earlier releases are applied as before, so that all nodes have the same index.

Entering a ledger is still no change, as documented. One record opens the whole gap, and can index only 2^20 changes.

**Cost.** One index entry for each recovered body. The default mode has none.

**Test.** `AdminListingsTest.listsARecoveredBodyAsAChange`.
