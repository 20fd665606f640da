# After a restore, a run's cancellation omitted the rows that were paid

**Found by** a model, testing the operator's procedures.

**Symptom.** The bank had half of a run when the cluster was lost. After the restore and the repeated file, `pay-run cancel` said "too late for 0", and the corrected file paid 10 of 20 workers twice. After
an upgrade, the pending rows that 0.3.0 had accepted were sent despite the cancellation.

**Cause.** A receipt has no pay run, and 0.3.0 stored none. The manual knew this only as totals that may be too low.

**Fix.** Such a payout joins a run by a log record: when it is replayed with that run, and when the run is cancelled and the key is one that it derives. Sums, lists, exports and the cancellation then cover it.
If manifest keys still lack a payout on a cluster that has lost records, the reply has `may_omit_payouts`, and the command exits with 4 and says to repeat the file.

The first version left a rebuilt reissue outside its run, which was then never fully paid. A replay now adopts the rebuilt replacements too.

**Rejected.** Reading the run from the key when a payout is rebuilt would invent runs for clients whose own keys look derived. Appending to the run's pages would break their order by commit position,
on which cursors and time ranges rely, so late members have an index of their own.

**Cost.** The first replay of such a payout commits a record. On a cluster that was ever upgraded from 0.3.0, restored or forced, a cancellation reads the run's derived keys once more.

Nothing can find a lost run's own keys if its manifest is lost too. So a run without a manifest also has `may_omit_payouts` if it has no payout, or [may be partly lost](partly-lost-run-not-flagged.md).

**Test.** `CancellationTest.countsTheRebuiltPayoutsOfACancelledRun`.
