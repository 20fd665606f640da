# The read after a pause gave up on a shard that was down

**Found by** a model, from the journal's open faults.

**Symptom.** Payouts were delivered under their keys and another `account_id`, while the shard of those keys was down. After 15 s, 11 of 21 were sent again.

**Cause.** Only a key's shard can attribute such a receipt, and a timeout stood in for its answer.

**Fix.** After the 15 s, only the wages that the late shard cannot concern are sent. The others wait for its answer, also across a failover. A payout with an employer's prefix waits for every shard. See [the gate](../send-gate.md).

**Rejected.** Holding everything. One dead shard and one lost connection would stop the cluster.

**Cost.** After a pause or an outage, a shard that is down delays other shards' payouts until it is back.

**Tests.** `ManualDeliveryTest.holdsOnlyThePayoutsWhoseKeysAShardThatIsDownHasClaimed`.
