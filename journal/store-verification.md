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

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Verification

Every process with a data directory reads all its files in the background, and verifies their checksums. The first pass
starts 30 s after the process, and passes read `verification_bytes_per_second`. A store is verified for 1% of the time,
and at least once every `verification_interval_ms`, which is a day. The metrics `payoutdb_verification_bytes_total` and
`payoutdb_verification_passes_total` show the progress, and `status` shows a pass that has run for over 10 minutes.

| Damaged data | What the process does | Operator |
|---|---|---|
| A node's state | A primary first switches over. The node stops answering reads, loads a snapshot from a peer, and only then replaces its files. | Nothing |
| A node's state that cannot be opened, as with a truncated file | It moves the state to `corrupt-<n>/`, keeps its journal, and loads a snapshot. | Delete `corrupt-<n>/` |
| The journal of a node or a witness | It fetches the damaged chunks from its peers. | Nothing |
| A gateway's receipts | It rewrites the readable rows. The bank's log supplies the others when a failover needs them. | Nothing |
| `identity.properties` | A running process rewrites it. A starting process refuses the directory, and names the field. | Correct the field |
| A coordinator's files | A running one names the file. One that cannot load them at its start moves them to `corrupt-<n>/`, and starts empty. | Replace a running one's directory |
| A deleted or replaced data directory or journal file, or a coordinator's deleted transaction log | It stops within a second, because its fsyncs no longer reach a file that a restart would find. | Start it |

A follower that meets a damaged row while it applies the log begins that repair. A node that meets one at any other time exits with code 70, so that it never reports the row
as absent. After its supervisor has restarted it, it repairs the state as above. If every node is damaged in different
rows, two nodes join their readable rows at the same log position. A node recomputes up to 16 KiB of each `.rows` file by itself, and more damage makes that file's tables unreadable. If no whole copy can be made, nothing is discarded, and no
damaged node becomes the primary unless an operator names it in `failover`.

Not verified are the files that no process reads again: archives, `corrupt-<n>/`, and RocksDB's `LOG`, `IDENTITY` and `OPTIONS` files.
Tables and row files are read with direct I/O where the file system allows it. The other files are read through the page cache.
