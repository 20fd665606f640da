# Concurrent cancellations of runs stopped a shard for good

**Found by** a model, testing the limits.

**Symptom.** 80 runs of 1,000 payouts of 7.4 KB were cancelled at once. All five nodes ran out of heap, also after a restart.

**Cause.** A chunk is applied at once, and was limited by the rows of batches, outcomes and releases only. A sweep counted as no row, so one chunk could change 30,000. Each sweep also appended before it waited, so their window bounded nothing.

**Fix.** The count is a switch without a default, so every kind of record states its rows. All sweeps share one queue, read one page at a time, and have at most 8,000 keys unapplied.

A log that 0.7.0 has written must open too. Such a chunk is applied in parts of 32 MiB, cut before a sweep or an adoption. The header's `partly_applied` lets a part be written to the store and survive a restart. Meanwhile the node answers no read and serves no snapshot.

| Option for an existing chunk | Why not |
|---|---|
| Advance the applied position inside the chunk | The log, trimming, snapshots and fetches all assume chunk boundaries. |
| Pack each row after its record | The worst chunk has 50,000 rows of 9 KiB, which exceeds the heap even when packed. |
| Apply the chunk again after a restart, without a marker | Sweeps can be repeated, but the chunk's other records cannot. |

**A wrong first version** blocked every operation while a chunk was partly applied. Transitions ask whether a payout may be cancelled, so 8,000 of 12,000 rows stayed pending on that node. The test caught it. Only the operations that damage blocks are blocked now.

A first queue also needed a second turn to see that a run had ended. Under load, all 80 cancellations then finished together, after their timeout. A run's last page now ends it.

The tester's script gave each account the same wage in 80 runs, which is now a finding. Its copy has one account for each payout, and is otherwise equal.

**Cost.** A node that is killed within such a chunk must not go back to 0.7.0, which ignores the marker. That release could hardly apply the chunk anyway. A chunk now closes after 1,000 operator actions' rows, as it did after 1,000 records.

**Tests.** `ConcurrentSweepTest`, `OversizedChunkTest`.
