# Witness capacity

## Problem

While a region is down, the witnesses trim nothing. Their index had one element on the heap for each chunk, and at a shard's ordinary load a chunk holds
about one record. So they were full at 33 million chunks, whatever their disk. A restart also read the whole journal.

## Options

| Option | Result |
|---|---|
| An index file for each segment, with a cache | Not built. Truncations and replacements change old segments' indexes, and each file is one more that can be damaged. |
| The index in RocksDB | Not built. It adds a second store, and a write to every commit. |
| Merging small chunks on disk | Not built. `(epoch, first_position)` identifies a chunk in every log. |
| A sparse index on the heap, stored periodically | Chosen |

One element of 32 bytes describes a run: up to 64 KiB of one log's consecutive chunks, within 2 MiB of one segment. A read scans the run's range
and skips the other logs' entries. Chunks share runs only once the store has a million elements, so ordinary operation and an ordinary failover
read as before. Nodes never share runs, because they read their tail several times for each commit. Trimming a sparse log rounds down to a
run, since finding a boundary inside one would cost a scan on every append.

## Measurements

`WitnessCapacityExperiment` with 12 GB, a heap limit of 256 MiB and four chunks for each payout. One run each, on a 32-core machine whose load
was above 35, so the times are poor upper bounds. The page cache was not dropped.

| Shards | Payouts | Chunks | Index elements | Heap | Open | Open without `journal.index` | Reading one shard |
|---|---|---|---|---|---|---|---|
| 40 | 18.6 million | 74.5 million | 1,274,216 | 60 MiB | 1.4 s | 46.8 s | 3.1 and 3.3 s |
| 5 | 18.5 million | 74.1 million | 1,230,156 | 54 MiB | 5.2 s | 65.4 s | 32.0 and 7.0 s |

The sparse index alone bounds the heap. The stored index alone gives the restart time. By extrapolation, 100 million such payouts need 65 GB and
2.3 million elements.

The default capacity went from 16 GiB to 256 GiB. That exceeds many disks, and a full disk stops the process, so a witness also counts as full at
95% of the space that its disk has for it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Trimming

A witness discards a record only when a node in each region has fsynced it, and a body only when those nodes have that body.
In the standby's region that node is the standby, which gives its role to a peer that stays ahead of it for 30 s, by at least a tenth of its lag. While the witness is under a quarter full, it also keeps what any reachable replica lacks.

So the witnesses grow while a region is down. When a commit needs a full witness, the primary refuses writes. It still commits
the records of recovery and of the outbox, because those free the space. If the region will not return in time, an operator
declares it lost, and trimming goes on without it. The witnesses then keep a record until a second node outside that region has it, or any follower if the shard has only one node outside.
If every region is declared lost, the primary and any follower suffice.

A witness counts as full before its disk is. Its **reserve** is 5% of the disk, and it keeps a further 640 bytes for sending each pending payout, up to half of the disk. If half of the
reserve is used nevertheless, as by other files, no new batch begins. The last quarter takes only epoch starts. The code is in `witness.WitnessCapacity`.

A failover may need a witness that filled early and fell behind. That witness trims committed records while it catches up, under the same rule for the regions, and a witness with a longer log
may take the place of the second node. The new primary meanwhile sends its committed records to lagging followers. The code is in `node.RecoveryTrimmer`.

A lagging witness may need records that the primary has already trimmed. The witness skips those that both regions have, and gets the rest
from another witness. Its older records may hold the last copy of a body, so it keeps them until the primary has searched them.
