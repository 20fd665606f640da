# A partly lost run's totals were too low without saying so

**Found by** a model, reviewing the fix of [a run's cancellation after a restore](cancellation-omits-rebuilt-payouts.md).

**How it showed.** A run had its own keys and no manifest, and half of it followed the backup. After the restore and the resume, its totals had only the first half, and `may_omit_payouts` was false.

**Cause.** The flag ended with the resume, which was taken as proof that every row had been submitted again.

**Fix.** A run without a manifest keeps the flag if it has a payout from before an unknown range, or one that joined it later. It is not fully paid while it has the flag, which `pay-run show` prints.

The test showed that the remedy did not work at first: a file whose keys were all known recorded no manifest. It now records its size, if the run may have lost its manifest and has no more rows than the file.

Counting the rebuilt payouts that nobody has submitted again was rejected. It misses lost payouts that were never sent, and one forgotten payout would flag every later run.

**Cost.** After a restore or a forced failover, every earlier run without a manifest has the flag, also a complete one. A program that uses no manifest must record one, or rely on `settled` and `owed`.
The first fix spared it that, and allowed `fully_paid` beside the flag. A second model then saw a run called fully paid that had lost 6 of its 12 rows.

**A lost further file** left no flag, because the surviving manifest looked complete. Each shard now counts its rebuilt payouts that nobody has submitted again. While there is one, every run from before the loss has the flag, and until the resume every run.
That cause leaves `fully_paid` alone. Otherwise one payout that no program repeats, or another system's payment, would make every earlier run unpaid for good. Payouts that an earlier release rebuilt are not counted.

**Not covered.** A wholly lost run that gets only new rows, after the resume. Every record of its lost rows' run is in the lost range, and a receipt names no run.
So the state equals that of next month's run beside a rebuilt payout that never had a run. Only a flag on every later run would cover it, and that would never end.
`BackupIT.flagsAWhollyLostRunThatGetsOnlyNewRows` passes only with [origin tags](../origin-tags.md). A lost file of which the bank got no row leaves no trace at all.

**Tests.** `BackupIT.paysEveryoneOnceAcrossARestore` and `flagsARunThatHasLostAFurtherFile`.
