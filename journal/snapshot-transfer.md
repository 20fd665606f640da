# Snapshot transfer and state repair

## Problems

- A page of 4 MiB had a timeout of 3 s. At 250 KB/s no page arrived in time, and each new attempt discarded the staged rows.
- A source that met a damaged block halted, and set its whole store aside. Four nodes with one flipped bit each, and a fifth that
  needed a snapshot, ended as five empty nodes.

## Options for resuming

| Option | Result |
|---|---|
| Longer or adaptive timeouts | Some link is always slower, and a failover still loses everything |
| Continue at the last key, from another snapshot | Wrong: applying the log is not idempotent, so all rows must be of one position |
| Send the rows that changed since a position | Claims and indexes have no version, and each new table would need one |
| Keep a RocksDB checkpoint on the source | Survives a restart, but not the source's loss |
| One digest for each key range | Keys are random, so under load every range differs |
| A hash of each row that the reader has | Chosen. It knows nothing about tables, and assumes nothing about the staged rows. |

The same hashes make a repair cheap, because the damaged node's own readable rows count as known.

A lost page is detected without a timeout. The reader sends a keep-alive on the page's connection, whose reply can only
overtake a page that was lost. Whether the source is alive is asked on the control lane. A standby with 12,000 payouts
now catches up in 11 s at 250,000 bytes/s, on a local cluster.

## Options when every copy is damaged

| Option | Result |
|---|---|
| Repair the block from a peer, as TigerBeetle's scrubber does | Needs byte-identical files, and each node's RocksDB compacts by itself |
| A log record at which all nodes take a snapshot | Needs a working primary, which such a shard may lack |
| The damaged reader applies its log up to exactly the source's position, and supplies the rows that the source cannot read | Chosen |

The position indexes are paged differently on each node, so such a table comes whole from one side. In the case above,
all four damaged nodes repaired themselves, and all five ended with 10,000 of 10,000 payouts.

## What failed

- Staged rows that survive a restart broke the old loader, which only added rows: 3 of 200 seeds ended with payouts in a
  replica's pending index that were long paid. A page now also deletes the known rows that it does not confirm.
- The source took any fetch as the end of a load. A repairing node fetches during its load, so 19 of 691 seeds never finished a repair.
- Catching damage everywhere, so that no node exits, was rejected. An exception in the middle of a primary's task leaves rows
  half changed, and requests that depend on them. Only a node that already repairs, and so serves nothing, catches it.
- A damaged primary's switchover waited for a standby that needed a snapshot of the damaged rows. It now chooses a follower that
  can catch up from the log, or else lets the most advanced one copy the gap from the witnesses.
- A repair replaced a log that held the last bodies of unresolved payouts, in 1 of 2,000 seeds. If the snapshot has unresolved
  payouts and lies beyond the log, the node now waits until the primary has searched it.
- That wait was decided in three places, one of them a delay of 5 s, after which a node trimmed a damaged log that nobody had searched.
  Each fetch reply now states the search, and `LogDiscardGuard` alone decides. A waiting node has to report, so it also counted
  as its region's copy although it had no state. Its report now says so.

## A large state is copied as files

Rows cost CPU time on both nodes, and are sent uncompressed. A checkpoint's tables cost a checksum. With eight pages in flight,
17.5 GB took 76 s on one shared machine.

| Question | Decision |
|---|---|
| Which source? | A node in the reader's own site first. Its link is faster, and a failover does not affect it. |
| A restart of either node | Complete tables are kept, and recognized by the unique ID at their end. The source gets 30 s to return. |
| The source is lost | Another node has other files. Below 10 MB/s, the copied tables become known rows of a row transfer. Above it the copy starts again, which we estimate to be faster than comparing rows. |
| A damaged table | The reader verifies each one, and takes the next source. The last resort is rows, which can join two damaged copies. |
| The log after the checkpoint | Every node keeps it, because any may be the primary by then |

## The window of a file copy

Seed 1406 missed the final audit's time limit: with `page_bytes` of 206, eight pages in flight carried about 3 KB a second between the regions, and a copy took 108 s.
We first took it for a row transfer with one round trip a page, and extended the audit's limit, which a reviewing model rejected. The trace showed a file copy whose window was counted in pages.
The window now has 8 MiB, in 8 to 64 pages. With the default page size nothing changes.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Snapshots

A node that is behind its peers' logs, or whose state is damaged, loads a snapshot. Its disk needs room for two states.

A transfer has no timeout while bytes arrive, so it also works on a very slow link.

A large state is copied as files, from a node of the same site if one is current. After a restart of either node, the copy keeps its complete
files. If the source is lost for 30 s, the node changes to another one. The copy then starts again, or continues as rows if the link is slower than 10 MB/s.

A small state, or one whose sources are all damaged, is sent as rows. The node sends an 8-byte hash for each row that it has, also from an interrupted
load, and receives only the rows that differ.

After the load, the node catches up from the log. Its peers keep at least 3 million positions for that, and up to 30 million on a busy shard. If the log has
advanced further meanwhile, the node loads the changed rows again.

### Key-value store

The store is a RocksDB database with one column family, LZ4 and no write-ahead log. A crash leaves a prefix of whole
write batches. The table format is pinned to version 7.

| Path | Content |
|---|---|
| `current/` | The database in use. The file `DAMAGED` in it describes damage that awaits its repair. |
| `copy/` | Another node's files, while they are copied. It survives a restart, and is renamed to `staged/` when it is complete. |
| `staged/` | A snapshot that is being loaded. It survives a restart, and is renamed to `loaded/` when it is complete. |
| `loaded/` | A complete snapshot, which is about to replace `current/` |
| `checkpoints/` | Hard links for the nodes that are copying this one. It and `discarded/` are deleted at a start. |
| `archive-<n>/` | An earlier database that was kept for an operator |

RocksDB's native library is extracted once into `$XDG_CACHE_HOME/payoutdb` (by default `~/.cache/payoutdb`), or into the
store's directory if that fails. The copy can be deleted while no process is starting.
