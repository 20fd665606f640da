# A damaged row of a log

## The problem

A [row log](row-files.md) has its rows in the order of their writes, and its hash table is only in memory. So a damaged row has no known key. It may be the newest version of any row, or the only one, and no range
of the log's tables can be trusted. A start set such a state aside, and two damaged nodes could not join their rows. One flipped bit on each node then needed a restore, which RocksDB's sorted blocks did not.

## The options

These were compared by reasoning.

| Option | Cost for each payout | What it survives |
|---|---|---|
| Sort each write, so that damage hides a range | A sort on the path that limits a failover | As RocksDB |
| A second copy of the keys, in another file | 120 bytes, and two more fsyncs for each write. In the same file, one sector can hold both copies. | As RocksDB |
| That copy in RocksDB | About 1 µs on each node, of 13 | As RocksDB |
| Join two nodes by key, and take a row where they agree | None | Nothing, because a row has no version that tells which of two is newer |
| **One stripe of parity for each log, in the manifest** | An XOR of 550 bytes, and 16 KiB for each log in each commit | Any 16 KiB of each log, also the same rows on all nodes |

The parity is the XOR of the file's stripes. It says what the errors are, and the rows' checksums say where. A repair walks the rows, and applies the difference to the columns of an invalid row. So it also corrects several
errors, unless they share a column. It writes nothing unless the whole file then has its checksum.

The node still counts as damaged, and loads a peer's state, because its disk has failed once. The parity only makes it a usable source. A lookup does not repair, because that reads the whole log.

Against RocksDB, it is better for damage in the same rows, and worse for more than 16 KiB in one log of every node. RocksDB has such a limit too: its start fails on damage in a table's footer or in its manifest.

## A second fault

The store ignored reports of damage until it had stored the handle of the database that it was opening. A compaction that found damage during the start therefore stopped all compactions, and no repair followed until the next
verification. The database now keeps the report, and the store asks for it after the start.

## Tests

`RowFilesFaultTest` overwrites 200 random ranges of up to 16 KiB, some inside a row of 48 KiB, and checks that two errors in one column change nothing. `StoreFaultIT` flips a bit in a log of all five nodes.
