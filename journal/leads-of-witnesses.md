# Leads about witnesses and storage that showed no new bug

Models raised these by reading the code. Those that were bugs have files in [bugs/](bugs).

| Lead | Result |
|---|---|
| A replaced witness gives two primaries with disjoint quorums | The [membership](witness-membership.md) prevents it: `WitnessReplacementTest.promotesNoSecondPrimaryWhileTheFirstCommitsOnTheReplacement`. |
| A node trims a damaged log before it is searched | Already fixed by `LogDiscardGuard`: `JournalRepairTest.keepsADamagedLogAfterAStateRepairUntilItIsSearched`. |
| A node without a state counts as its region's copy | Already fixed: `JournalRepairTest.countsNoNodeWithoutAStateAsItsRegionsCopy`. |
| Power loss under RocksDB | `RocksPowerLossTest` traces a writer's system calls, kills it, and removes the unsynced bytes and names. The store opens with every flushed batch. The test does not undo renames or deletions. |

## A forced epoch admits witnesses before the body search

Not reproduced. An admission only lets a witness count in a seal, and discards nothing. What a witness may trim is limited separately, by `BodyRecovery.limitTrimPosition`, until that witness is searched.
`WholeRecordTest.keepsTheLastBodiesAtAWitnessThatAForcedEpochAdmitsBeforeItsSearch` admits the witness with the only copy, holds the search for 30 s under eager trimming, and then recovers the bodies.

## Damage in a journal's last write passes as a torn write

That is true, and no format can prevent it. A write that was fsynced and then damaged can leave the same bytes as one that was torn. Only a later write tells them apart, so waiting for it would double the fsyncs of each commit.
A journal makes that write after 150 ms without one.

Alone, it loses nothing. The write stays the last only if its process stops. A restarted witness is not readmitted, so it counts only in a seal of all three, and another of them has each commit.
`JournalRepairTest.losesNothingWhenDamageInAWitnessesLastWritePassesAsATornWrite` shows both halves. If that other witness has lost its disk too, the ledger is incomplete and waits for an operator.

## The upgrade cancels a pending replacement of a witness

Not reproduced, on real processes. Under release 0.4.0 a witness got a new name, and was not in use yet. After the upgrade all three were in use, and the shard failed over when east was lost.

The new witness is still empty at the upgrade's restart, so that ledger waits for an operator. A switchover before the upgrade puts the witness to use.

## An upgrade while one witness is down

Nothing was lost, on real processes. Under release 0.4.0 the central witness was killed, more payouts were committed, and the other processes were upgraded.
The shard then had no primary, as after any restart of all processes: restarted witnesses count only in a seal of all three.
Once the third started with its old files, the shard committed and readmitted all three without an operator. It committed on that witness after the east one was killed, and then failed over. All 100 payouts were paid once.

## A restarted witness could trust its own disk while a site is down

No safe rule was found for [this stall](bugs/restarted-witness-waits-for-the-third-site.md). A marker on the disk, or an incarnation that the running witness remembers, does not help:
a copy of the disk from just before a seal has both. Only the missing site can tell that copy from the current disk.

## Damage in a table's version number starts no repair

That is true of those four bytes of a RocksDB table, and is intended: they then look like a later release's data, which must not be replaced.
The process refuses to start, and its error names both causes and their remedies. `StoreDamageTest.refusesANewerTableFormatWithoutCallingItDamage` shows it.
