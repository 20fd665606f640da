# A session whose payout was lost got 404, and not `token_lost`

**Found by** a model, reading how a token of an earlier cluster could be refused.

**Symptom.** A forced failover discarded an acknowledged, unsent payout. The session that had written it read its key without `account_id`, and got 404. With `account_id`, or through
a router that remembered the key's shard, it got `token_lost`.

**Cause.** Such a read first asks the key's shard for the claim, and that query carries no token, because the token's entries are for the account's shard. An absent claim ended the read.

**Fix.** A shard that has ever lost records says so with an absent claim. The router then has every shard of the token check it, once for each request. It skips an entry of
the epoch in which a primary now answers, which cannot be lost.

**Rejected.** Checking the token before every such 404. One unavailable shard would then stop the lookups of all others, on clusters that never lost anything.

**Cost.** On a cluster that was ever restored or forced, such a 404 waits for each shard on which the session's entry precedes the last promotion, or which is down.

**Test.** `ForcedFailoverTest.answersNoLostSessionThatItsPayoutDoesNotExist`.
