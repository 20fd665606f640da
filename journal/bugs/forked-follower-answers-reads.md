# After a forced failover, a cut-off replica answered from the lost history

**Found by** a model, testing reads and tokens.

**Symptom.** A replica with lost records reached only its own router. Lost tokens got 200 instead of `token_lost`. A lost key that was acknowledged again for another account got 404, also with a budget of 0 or its own token.

**Cause.** A follower learns of a fork from the new primary or the witnesses, and the router trusted its answers although it knew the new history. Also, a claim was read at any staleness, because claims are permanent, and a forced failover breaks that.

**Fix.** The router discards the answers of a follower whose applied point is a fork of the history that it knows. And before a 404 that rests on a found claim, it reads the claim again, as fresh as the absence. That also holds when the router is cut off too.

**Rejected.** Reading every claim fresh: it would send the first half of most reads to the primary.

**Limit.** A router and a replica that are both cut off from the new primary cannot know of it, and answer a lost token that has no budget.

**Cost.** One more read for a key that has a claim and no payout. Such a 404 now needs the claim's shard to be current.

**Tests.** `ForkedFollowerTest`.
