# After a change of bank, a shard sent before the others had read the log

**Found by** a model, testing the core.

**How it showed.** The new bank had paid 200 pending keys under an earlier system's account IDs. 23 were paid again with no fault, and 24 with one shard down.

**Cause.** The payout's shard learns of such a receipt only from the key's shard. A new cluster waited for all shards, but a change of bank waited only for the shard's own read.

**Fix.** The first read of a term ends only once every other shard confirms a complete scan that began no earlier than this shard's own. The request names the provider and an age,
so no clocks are compared, and it makes the other shard scan at once. An empty log needs no confirmation.

The existing `has_reached_end` was not enough, even for one provider: a shard that missed a change away from a bank and back would answer for the earlier term.

**Cost.** After a change of bank, no shard pays while another is down or in a restore. `status` reports `receipt_log_unread`.

**Test.** `LogCoverageTest.waitsForTheShardOfTheKeyAfterAChangeOfBank`.
