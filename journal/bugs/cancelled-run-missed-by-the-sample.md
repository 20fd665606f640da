# A too-late row after row 1,000 was paid again

**Found by** a model, testing the pay command.

**Symptom.** A corrected file changed the amounts of its first 1,000 rows. Row 1,001, which the cancellation had not stopped, was paid a second time, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) covered later rows only if a new row among the first 1,000 had the amount of a payout of the cancelled run.

**Fix.** Every row is checked. A derived key after row 1,000 now has its account's history, so its spelling is compared too.

**Rejected.** Letting any amount in the sample reveal the run. That misses a file whose first 1,000 accounts were not in the run, which paid twice as well.

**Cost.** Every new row reads its account's newest keys, and up to 6 payouts. In alternating runs on two shards, at a load average near 70, 50,000 derived keys with six or more earlier payouts each
took 7.9 and 11.1 s, against 4.2 and 5.5 s before. The six runs that built those histories, also without the fix, took 6 to 24 s.

**Test.** `CorrectedFileIT`, in `checkRowAfterChangedAmounts` and `checkRowAfterUnrelatedRows`.
