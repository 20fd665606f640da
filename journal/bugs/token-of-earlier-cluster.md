# The session token of an earlier cluster was accepted

**Found by** a model, looking for other places with the mistake of [the feed's cursor](cursor-of-earlier-cluster.md).

**Symptom.** A cluster was formatted again with the same `cluster_id`. A session's payouts then got 404, and not `invalid_token`.

**Cause.** The token named its cluster only by the typed ID, and epochs and positions repeat after a format.

**Fix.** Each entry carries a 21-bit hash of its shard's first epoch start, which comes from the reply that the entry records. The one function in which a node checks a token compares it.
An absent claim is answered without the token's shards, so the router asks them if a primary's status shows another hash. A token of 0.4.0 has no hashes, and gains one as each entry advances.

| Rejected | Why |
|---|---|
| One hash for the whole token, as in the cursor | A read goes to one shard, which is usually not the one of the hash. |
| A verdict by the router, from the statuses | A stale status would refuse a valid token, and the client would drop its session. |
| The history ID, or the coordinators' ID | A restore or a rebuilt quorum changes them, and tokens must survive both. |

**Cost.** A token grows from about 8 to 12 characters for each shard, so `SessionTokenTest.staysCompact` has higher limits. One format in two million goes unnoticed on a shard.

**Test.** `RouterRequestTest.refusesTheTokenOfAnEarlierClusterWithTheSameId`, which was expected to fail before.
