# A large history in row files

No cluster had run on [row files](row-files.md) with a large history. `bench fill --random-keys` adds 190,000 payouts a second, and the nodes share the immutable files through hard links. Disk space and time allowed
84 million, and not the 150 million of the target. The filled payouts have no home rows.

## What the fill found

| Finding | Change | Its own gain |
|---|---|---|
| A payout took 374 bytes at 50 million, and not the estimated 240. RocksDB had 130 instead of 29. Three lists hold each key: by position, by change and by run. LZ4 cannot compress a UUID's digits, and the estimate had come from sequential keys. | Zstandard below level 0 | RocksDB has 75 bytes, and the whole state 325 at 84 million. The limit is 348. |
| Each page of a backup sought in every run. | A snapshot keeps its cursor. | Not measured |
| A follower never reads its filters, so a new primary could find them evicted, and would read them on its event loop. | A start and each verification preload them: 2.7 bytes a payout. | Not measured |
| A restarted primary spent 65 µs for each new payout on reading old ones. | None in the product. The filled payouts were all new and in no file, so the home shard was importing them. They are now 70 days old. | |
| An empty node gave up its first source, which had not answered within 2.5 s on a busy machine. A checkpoint reads the end of each of about 300 tables. After three such sources the node would copy rows, for hours. | That timeout grows by 1 s for each 10 million positions, up to 30 s. | Not measured |
| Writing a generation waited for two cache misses a row, and sealing for one. | Both load 32 rows ahead, and a new tail's table starts at its predecessor's size. | In one profile each: writing 2.6 to 1.8 µs a payout, and sealing 2.6 to 2.1 |
| Sealing competed with a failover. | It waits while tails fill at over 50 MB/s, for up to 10 tails. | Not measured by itself |

A payout of a pay run takes about 140 bytes more on its home shard: 65 for its claim by key, 55 in its page, and 19 in the index. That is from 1.2 million generated rows in the store alone. **So with pay runs the limit of 348 bytes is missed,** at about 465.

## Measurements

One run each. The page cache was emptied before the start, and whenever the shard's files took 512 MiB of it.

| Measure | A shard of 750,000 | A large shard |
|---|---|---|
| The start of the whole cluster, on an idle machine | 11 s | 10 s at 84 million |
| Reads of random old keys, 300 a second, beside 8,000 payouts a second: p50, p99 | 9.1, 16.1 ms | 3.7, 25.7 ms at 84 million. The load ended early in that run. |
| A node's anonymous memory, through a load and a failover with 50,000 | 558 MiB | 670 MiB at 80 million |

At 80 million, on five cores of a machine with a load average of 215, a load and a failover with a gap of 50,000 passed the history check, and a gap of 500,000 was recovered in 9.2 s. Those times say nothing. An empty node copied 105 MiB a second there,
under load, for 2.8 GB. At that rate 150 million payouts would take 7.4 minutes.
A new shard was as slow on that machine, and its nodes took 331 µs a payout, against 329.

A second session on the separate machine reached only 13 million payouts, because its host was busy. The new shard's figures are from the first session and an earlier commit, so the ratios are rough. Both passed the history check.

| Measure, with 8,000 payouts and 2,000 reads a second | 750,000 | 13 million, cold |
|---|---|---|
| The five nodes' CPU time, µs a payout | 199 | 250 |
| Read p99 of that load; of random old keys | 49.7; 16.1 ms | 55.0; 28.5 ms |
| Death to paying again, with a gap of 50,000, under a lighter load | 717 ms | 673 ms |
| A node's anonymous memory | 558 MiB | 701 MiB |
| An empty node, under the default load | | 18 s for 4.7 GB, which extrapolates to 3 minutes for 150 million |

The old keys' p99 is 1.6 to 1.8 times a new shard's, and the limit is 1.5. Such a read takes two rows, each with three reads of the disk: a bucket, a directory page and a leaf. **No failover was timed with 100 million payouts.**

## What still grows

- The filters take 2.7 bytes of page cache for a payout, and twice that with pay runs.
- The largest merge of indexes rewrites 16 bytes a payout, and delays the merges of runs meanwhile.
- The rebuild of a home shard after a restore visits every pay run of every shard, of any age.
