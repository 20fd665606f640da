# A row with `replaces` was compared with no row of its original's run

**Found by** two models, testing holds and clients.

**Symptom.** A returned or held wage was paid to a new account with `--add-rows`. The run still showed it as owed, so it was also paid with `replaces`. Both were paid, without a finding.

**Cause.** The comparison exempted every run of the chain, so that a joint account or an equal garnishment would not refuse a replacement.

**Fix.** Only the chain is exempt. A replacement's claim names the file that first admitted its wage, and is compared with that file's other wages as a row of that file. It also counts as a row of its original's
run and period, in whichever file it is. An unchanged replacement is not asked again about the wages that preceded its original.

**Rejected.** Exempting the run's other accounts. A repayment under a rewritten account would pass, and the replacements of a split deposit's two halves would collide.

**Cost.** A replacement that 0.7.0 admitted names no such file, so the replacement of the other half of a joint account may need a confirmation.

**Tests.** `RepeatedWageTest.refusesAReplacementOfAWageThatAnAddedRowHasPaid`, `refusesAnAddedRowWhoseWageAReplacementHasPaid`, and `WageComparisonDifferentialTest.paysEachWageOnce`.
