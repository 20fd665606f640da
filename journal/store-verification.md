# Store verification

## Problem

Checksums were verified only on use. A bit that flipped in a cold table stayed unnoticed until a snapshot read it, which is
when another copy has just been lost. TigerBeetle's scrubber exists for the same reason.

## Options for RocksDB

| Option | Result |
|---|---|
| `RocksDB.verifyChecksum` | One call for the whole store, with no way to limit its rate |
| Iterate over all rows | Skips filters and shadowed blocks, and decompresses everything |
| `SstFileReader.verifyChecksum` for one table, and then a pause | Chosen, with direct reads, because the page cache hides the disk |

RocksDB reads its manifest only when it opens. The pass verifies that file's record checksums itself, so that a node repairs
the damage while it still runs. ZooKeeper's log reader takes a damaged terminator for the log's end, so that check is our own too.

RocksDB reports a newer table format as corruption. The message is the only difference, and a test pins it. A flipped bit in
those four bytes looks the same, so the node refuses to start, and its message names both causes.

## Schedule

A fixed day would leave a small store unverified for no reason. The period is 100 times the last pass's duration, between 30 s
and `verification_interval_ms`.
