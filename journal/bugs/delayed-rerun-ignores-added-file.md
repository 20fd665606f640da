# A briefly delayed rerun paid a worker whom another file had added

**Found by** a model, testing the latest fixes of `pay`.

**Symptom.** A file with the unsent row `x-00533` was run again while `--add-rows` with `x-533` had already waited for 11 s. The rerun was refused for 5 s, and both then paid.

**Cause.** [The guard](stalled-pay-ignores-added-file.md) counted its 15 s from the start of the process. A rerun's start changes nothing that the other command can see, so that one's timer was older.

**Fix.** A command reads the manifest's version before each submission until it has created a payout.

**Cost.** One more read for each of those batches, which needs the manifest's shard.

**Test.** `StalledPayTest.stopsBrieflyDelayedRerunIfManifestHasChanged`. The expected failure in `InputRulesIT` now delivers the stalled batch and counts the payouts. Before, it showed no second payment.
