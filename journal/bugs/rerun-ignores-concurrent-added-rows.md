# The rerun of a killed `pay --add-rows` did not wait for another file

**Found by** a model, testing the pay command.

**Symptom.** A command was killed after it had recorded the keys of 20 workers, as `00400`. Another added them as `400`, and a proxy delayed its batch. The rerun of the first then paid all 20 too.

**Cause.** Only a file with new keys took [the wait and the manifest's version](concurrent-added-rows-pay-twice.md). A rerun has none, so it compared its rows once, with what was stored so far.

**Fix.** In a run with several files, a rerun with unsent rows waits until only its own rows are missing. It compares, and increments the manifest's version by a compare-and-set. If that fails, it starts again.

**Rejected.** The wait alone. The reruns of two killed files would time out together, and both pay.

**Failed attempts.** A delay of 6 s did not show the bug on a loaded machine, and 14 s did. A plain race of two reruns also passed once without the fix, so a second test submits the other file slowly.

**What remains.** The rerun of a run's only file takes no version, so that it needs no other shard. An `--add-rows` whose 15 s end just before that rerun's first batch is stored does not see it. This is the known issue of a stalled command.

**Cost.** Such a rerun looks up its keys once more, makes one more commit, and waits 15 s if another file has abandoned rows.

**Test.** `PayRunManifestIT`, in `rerunKilledFileDuringAnotherFile` and `raceRerunsOfTwoKilledFiles`.
