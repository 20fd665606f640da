# The cache misses of a looked-up row

## Problem

A follower took 7 µs for a looked-up key, and 56% of that was `RowFileSet.findHistoryRow`, mostly in the first copy of each block. A lookup read a filter block, a bucket of the index, the root, a directory page and a leaf: about 65 cache lines in 5 dependent steps, and a binary search of the root.

The figures are a thread's CPU time for one of 1.5 million random rows of 300 bytes, in bursts of 288. The two ways alternated in one process, on a shared machine.

| | One by one, µs | In batches of 32, µs |
|---|---|---|
| At the start | 5.0 to 5.1 | 4.7 to 4.9 |
| With a `LeafLocator` | 3.0 to 3.2 | 2.4 to 2.6 |
| The same, in another process, with a batch loading whole blocks instead of their first lines (chosen) | 2.7 to 2.8 | 2.1 to 2.4 |

## What failed

I first built only the batches (`RowBatchLookup`), which load every key's next block in a short loop so that the misses overlap. I expected half the time. **They gained 5% here, and nothing in a cluster:** 6.8 µs a key on the followers' loops before, and 7.2 after.
One miss costs 0.35 to 0.8 µs in these virtual machines, and few seem to overlap. I presume the nested page walks, but the machines have no hardware counters. So the number of misses had to fall first.

## The locator

| Option | Result |
|---|---|
| The leaf's offset in the stored index | Not built. It changes the format, and each merge of runs would have to rewrite the index. |
| A sorted array of the leaves' key prefixes | Rejected by reasoning. An employer's keys share a long prefix. |
| Using the bucket without its checksum | Rejected. Damage could hide a newer version of the row. |
| **A hash table in memory from each key of a new run to its leaf** | Chosen. Two misses replace the root's search and the directory page. |

The sealer has each key's hash in any case. Only a row that is found in the verified leaf counts, so the table proves no absence. It takes about 1.3 MB for each run that is not merged, or at most 42 MB, and is not stored:
after a restart, and for merged runs, a lookup walks the tree as before.
