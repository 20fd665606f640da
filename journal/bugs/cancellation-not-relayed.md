# With the regions cut apart, west accepted payouts and could not cancel them

**Found by** a model, testing the router.

**Symptom.** During a cut between the regions, payouts were accepted through a relay, and every cancellation of them got 503. East went on sending. A session
whose token had two epochs of a shard could not write at all.

**Cause.** Both requests began with a read, and reads are not relayed. A cancellation reads the payout to find its shard. A write carried one token entry, so the
router checked a token with several by a read first, one shard after another. That check also failed during a failover, where a write should be held.

**Fix.** A write carries all of its shard's entries, and the primary checks them. The router's check is deleted. The read that finds the payout of an action or a reissue may
go through the relay, and goes there first, because the followers on the router's side can prove nothing. Clients' reads are still not relayed, because of their volume.

**Rejected.** A new listing that looks up keys. It would have repeated the read path's rules for incomplete claims and tokens.

**Cost.** A gateway's certificate may now send reads to a node. It could already list every payout. `MessagePolicyTest` changed in that one row.

**Tests.** `RouterRequestTest.findsThePayoutOfAnActionThroughARelay` and `writesThroughARelayWithATokenOfTwoEpochs`.
