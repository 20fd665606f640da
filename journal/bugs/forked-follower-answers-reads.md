# After a forced failover, a cut-off replica answered from the lost history

**Found by** a model, testing reads and tokens.

**Symptom.** A replica with lost records reached only its own router. Lost tokens got 200 instead of `token_lost`. A lost key that was acknowledged again for another account got 404, also with a budget of 0 or its own token.

**Cause.** A follower learns of a fork from the new primary or the witnesses, and the router trusted its answers although it knew the new history. Also, a claim was read at any staleness, because claims are permanent, and a forced failover breaks that.

**Fix.** The router discards the answers of a follower whose applied point is a fork of the history that it knows. If it reaches no primary of the claim's shard, it cannot tell. It then reads the claim again before a 404, as fresh as the absence.

**Rejected.** Reading every claim fresh: it would send the first half of most reads to the primary.
Always reading it again before a 404, which was the first version: `ReadPropertyTest` then had too few answers of lagging followers in two of 16 runs, with a mean of 309 instead of 371. That may have been chance, but the read was needless.

**Limit.** A router and a replica that are both cut off from the new primary cannot know of it, and answer a lost token that has no budget.

**Cost.** While the claim's shard has no primary, a key with a claim and no payout gets 503 instead of 404.

**Tests.** `ForkedFollowerTest`.
