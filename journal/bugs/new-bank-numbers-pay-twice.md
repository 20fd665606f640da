# A wage with corrected bank numbers was paid again in a new run

**Found by** a model, reading the residual risks.

**Symptom.** A worker's row was sent under another run ID with the same account, amount and period, and with other bank numbers. Both destinations were paid.

**Cause.** Claims were indexed only by destination.

**Fix.** They are [indexed by account](../comparison-by-account.md) too, and the same account and `split` count like the same destination. After an upgrade, each home shard adds the claims of 0.7.0 in the background.

**Cost.** One more read and write for each row. The load generator waives repeated wages in its runs, because it pays its hot accounts random amounts thousands of times.

**Tests.** `RepeatedWageTest.refusesAWageWithOtherBankNumbersInAnotherRun`.
