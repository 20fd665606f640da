# A shard with five years of payouts, in 512 MiB

Keys never expire, so a shard reaches about 100 million payouts, and nothing had run with that many. `bench fill` applies a synthetic log through a
node's own code, so the tables have the shape that time gives them. [The figures](earlier-performance.md#the-state-and-a-large-shard) are in the manual.

## What grew with the history

| Part | Finding | Change |
|---|---|---|
| Compaction | After 15 million payouts the fill had fallen from 97,000 to 45,000 payouts/s, stalled on level 0. Each file of level 0 spans all tables, so its compaction rewrote a base level of up to 256 MiB. | A base level of 48 MiB, and files of one table: [25% fewer bytes written](row-cache.md#layouts-and-engines). That alone fell to 48,000/s at 25 million. With up to three compaction threads, the last 65 million took 15 minutes. |
| A new standby | About 200 million rows, one page for each round trip, read on the source's event loop. Not timed. | [A copy of files](snapshot-transfer.md#a-large-state-is-copied-as-files) |
| Listings and old keys | One disk read for each payout, on the event loop | From 10 million positions on, other threads prefetch uncached rows. The large shard was not timed without this. |
| Accounts after a restart | Their cache filled only as they were paid, so a gap read them from the disk | They are preloaded |

## Memory

A bulk load of 750,000 payouts and a failover peaked at 600 MiB of anonymous memory: a heap of 320 MiB, about 135 of the JVM, and the rest in RocksDB.
A generation exists three times during its write: on the heap, in the write batch, which grew by doubling, and in the memtable.

Generations went from 24 to 16 MiB, memtables from three of 16 MiB to two of 12, and the batch is reserved at once. Packed rows count 1.75 times
their size. With a heap of 240 MiB the peak was 469 MiB. These changes were not measured apart. An evidence-only gap of 250,000 left 173 MiB live after
a full collection, which is more than that heap's old generation, so the heap is 256 MiB.

## What still grows

- A primary checks new keys on its event loop. With random keys and filters outside the page cache, each check reads the disk.
  The large shard had keys that begin with their pay run. With UUIDs, the store's writes cost 1.8 times as much at 8 million payouts.
- A start counts the rows of the indexes of failed, declined and cancelled payouts. The synthetic history has none.
- A forced failover rebuilds claims from all payouts of the other shards, and a backup reads every row.
