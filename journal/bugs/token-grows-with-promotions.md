# The router refused its own token after 32 promotions

**Found by** a model, testing the router.

**Symptom.** A session that polled the change feed, a pay run or a list with its latest token got `invalid_token` after 33 switchovers.

**Cause.** Those replies merged the primary's position into the token. A merge keeps one entry for each epoch, because a later epoch does not
prove that an earlier record survived. But the primary had just checked every entry, so they could have been dropped.

**Fix.** `AdminClient.sendInSession` advances the token itself, for every request in a session. An incident's pay runs had not advanced it at all.

Always advancing would be wrong. One exchange can have several requests open to one shard, and an entry that the first reply added was not
checked by the primary of the second. So the token is merged if its entries have changed since the request left.

**Cost.** None.

**Test.** `OperatorOutcomeTest.keepsOneTokenEntryForEachShardThroughManyPromotions`.
