# A too-late row after row 1,000 was paid again

**Found by** a model, testing the pay command.

**Symptom.** A corrected file changed the amounts of its first 1,000 rows. Row 1,001, which the cancellation had not stopped, was paid a second time, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) covered later rows only if a new row among the first 1,000 had the amount of a payout of the cancelled run.

**Fix.** Every row is checked. A derived key after row 1,000 now has its account's history, so its spelling is compared too.

**Rejected.** Letting any amount in the sample reveal the run. That misses a file whose first 1,000 accounts were not in the run, which paid twice as well.

**Cost.** Every new row reads its account's newest keys, and up to 6 payouts.

**Test.** `CorrectedFileIT`, in `checkRowAfterChangedAmounts` and `checkRowAfterUnrelatedRows`.
