# A file without a period was paid again, also under rewritten keys

**Found by** a model, reading the residual risks and the deleted tests.

**Symptom.** A paid file was sent under another run ID, at once with changed amounts, or unchanged after 96 hours. Keys with another date format or encoding passed in the same way, which 0.6.1 had refused.

**Cause.** Without periods, only an equal amount within `duplicate_window_ms` was a repetition. A missing period passed for proof of a new wage.

**Fix.** A declared file without a period or a date is ambiguous. It gets a finding that names `--period` if it repeats an equal wage of the last 35 days, or pays an account again within the window.
A dated file without a period gets one if another run pays its account and `split` at the same release time. Undeclared requests cannot state a period, and keep the window.

**Rejected.** More normal forms of keys: 0.6.1 needed 300 lines, and each new spreadsheet needs more. Requiring a period of every file would refuse a first payroll, which repeats nothing.

**Cost.** Scheduled jobs must state their periods. So must a program that passes a run of more than one request to the SDK, which declares it.

**Tests.** `RepeatedWageTest.asksForThePeriodOfAFileThatMayRepeatAnother` and `refusesChangedWagesOfTheSameDateWithoutAPeriod`. `refusesEveryRewrittenKeyAfterTheWindow` and
`paysTheNextPeriodUnderSimilarKeys` have the pairs of 0.6.1's `IdentifierSpellingTest`.
