# The change feed accepted the cursor of an earlier cluster

**Found by** a model, testing the clients.

**Symptom.** After a rehearsal, the cluster was formatted again with the same topology. `changes --cursor-file` then skipped the first 300 payouts, and exited with 0.

**Cause.** The cursor named its cluster only by the typed `cluster_id`, and epochs and positions repeat after a format.

**Fix.** The cursor carries a hash of one shard's first epoch start, and is refused if that shard reports another. A cursor of 0.4.0 has none, and adopts one with its next page.

| Rejected option | Why |
|---|---|
| The history ID | A restore starts a new history, and a cursor must survive a restore. |
| A hash for each shard | With 400 shards the cursor would no longer fit in a request line. |

A session token had [the same weakness](token-of-earlier-cluster.md).

**Cost.** 5 or 6 bytes in each cursor.

**Test.** `ChangeCursorTest`.
