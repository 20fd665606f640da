# Shard state: few writes for each payout

## Problem

Five nodes apply every payout. Written plainly, one payout is about ten RocksDB operations on each: claim, payout, account
index, account totals, outbox insert, batch, outcome, totals again and outbox delete. At 4 µs each that is 200 µs across
a shard, as much as PostgreSQL spends in all. A failover also applies 50,000 payouts on the critical path.

## Decisions

| Decision | Alternative | Gain |
|---|---|---|
| The log is RocksDB's write-ahead log, and changed rows stay in memory for a 2 s generation | A write batch for each chunk | A payout goes from pending to paid in about 0.1 s, so its states cost one write, and its outbox row none |
| An account's payouts form a chain through `previous_key` | An index row for each payout | One write fewer. A page of 100 costs 100 reads. |
| The position index has pages of 128 keys | A row for each ledger entry | A ledger is a range of this index, so opening one writes no entry rows |
| The primary guarantees that a key has one claim and one payout | Looking the key up at each apply | Two reads fewer on each of five nodes |
| A finished row is packed into an array, and accounts are cached | Parsed rows until the generation is written | See [the CPU time](cpu-per-payout.md#attempts) |
| Rows of the open generation are mutable | An immutable message for each change | See `failover-speed.md` |

That leaves three writes and one read for each payout on each node. These gains are counts of operations. Only the last
row was timed.

## Failures

- **A generation was bounded by rows, not bytes.** With 200,000 rows open and as many being written, a gap of 690,000
  filled the 256 MiB heap. Full collections then silenced each new primary in turn, through ten epochs in six minutes. A
  generation is now 24 MiB, the first one of a gap 72 MiB, and a large one is freed as soon as it is written.
- **Listing pending payouts failed primaries over.** On 40 shards, after a backlog of 12 million had drained, each listing
  walked up to 750,000 tombstones on the event loop. Sixteen of them blocked it for 1.4 to 4 s, and caused ten failovers.
  `KeyIndex` now counts rows for each range of 8,192 positions, and reads only ranges that have rows. A low-water mark was
  rejected, because one old pending payout defeats it.
- **Leaving the account alone when only a payout's gap status changes** would save two of seven reads and writes in a
  large gap. The simulation failed 18 of 200 seeds: it checks that an account's version covers every change of its
  payouts. In the one seed that was traced, the totals shown were right. The rule was kept all the same.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Versions of earlier releases

A process converts an earlier data directory at its first start, and the earlier release then refuses it.

| Release | Data directory | Journal | State rows | Backup |
|---|---|---|---|---|
| 0.3.0 | 1 | 1 | 1 | None |
| 0.4.0 | 2 | 2 | 3 | 1 |
| 0.5.0 | 3 | 2 | 4 | 2 |
| 0.6.0 and 0.6.1 | 4 | 2 | 4 | 3 |

### Conversions

A payout's row names a ledger only if the entry lacked its body, or came from a receipt. Every other entry is in the ledger's range, which ends at the
epoch start's `whole_through_position`. Earlier releases wrote no such field, so every entry of their ledgers is marked in its row.

The conversion from version 1 reads every payout once, to derive `d`, `f` and the owed totals. Where a receipt contradicted an
operator's `paid` or `declined`, the payout takes the bank's result, and the operator's moves to `resolved_state`.
The conversion from version 2 reads every payout again, to derive `e`, `h` and `t`. The conversion from version 3 does so to derive `d`, `f` and the owed totals anew, and the sums of key hashes in `m` and `r`.
The conversion from version 4 does so to derive each pay run's cancelled, written-off and superseded totals.

Nodes convert their rows at different log positions. So a record is applied under the highest `rules_version` of the epoch starts and `VersionChange` records before it. That is the cluster version: 6 in this release, 5 in 0.6, and 4 in 0.5.0. The rules up to 5 are frozen in `node.state.legacy`. A node stops at a later version than it implements.
