# Two concurrent `pay --add-rows` paid the same workers twice

**Found by** a model, testing the clients. Two files had the same 20 workers, as `00400` and as `400`. All were paid twice in 2 of 3 runs.

**Cause.** Each command compared its rows with the run's stored payouts, which lacked the other's. The registration then retried its version conflict without comparing again.

**Fix.** The command waits until the run's recorded rows are stored, compares, and adds its keys only at the version that it read before. Otherwise it starts again.
It first takes that version with an empty key set. Without that reservation the loser would have recorded its keys, and the run could never be fully paid.

**What remains.** A row that was rejected or abandoned looks like one that is being sent, so the wait ends after 15 s without progress. A command that is suspended for longer between
its registration and its submission is not seen. Waiting without a limit was rejected, because one rejected row would block every later file of the run.

**Cost.** One more commit for each added file, and those 15 s in a run that has a missing row.

**Test.** `PayRunManifestIT`, in `raceTwoFilesOfAddedRows`. `InputRulesIT.paysWorkerOnceIfStalledSubmissionArrivesAfterAddedRow` is expected to fail.

**Later.** A stalled command now [reads the manifest again](stalled-pay-ignores-added-file.md) before it goes on.
