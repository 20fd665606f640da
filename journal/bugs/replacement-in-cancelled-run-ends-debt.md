# A replacement that named a cancelled run ended its original's debt

**Found by** a model, testing the clients' view of wages.

**Symptom.** A paid run was cancelled too late, and one wage was returned. Its replacement named that run, got 201, and was stopped. The worker had nothing, and nothing was owed.

**Cause.** A cancelled run stops each later payout, and a stopped payout is not owed. A replacement also takes over its original's debt, so the two rules together removed it.

**Fix.** `ReplacementRules.findPayRunRefusal` refuses the replacement, unless it may repeat one that a restore or a forced failover has lost. One that is appended before the cancellation is applied passes that check,
and the cancellation's reply counts it as stopped. A further wait for that was a wrong guess: the sweep already has one. The upgrade makes such a replacement of 0.4.0 owed, if the bank declined or returned its original.

The alternative was to accept the replacement and keep it owed. That uses up its key, and its repetition after a restore would count as stopped.

**Cost.** A client must name another run, or none. After the upgrade, an operator must replace or write off each such row.

**Tests.** `WagePropertyTest.paysEachWageOnceOrReportsItAsOwed`, whose replacements now name runs, `CancellationTest.stopsOnlyAReplacementThatTheCancellationCounts`, and
`ReplacementRulesTest.owesAReturnedWageThatRelease040ReplacedInItsCancelledRun`.
