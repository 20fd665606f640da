# An added row paid a worker of its run again

**Found by** a model, comparing the tests of 0.6.1 and 0.7.0. A second model found the limit of the window.

**Symptom.** `--add-rows` paid a row with a rewritten ID and a changed amount, with other bank numbers, or with a new `split`. Without a period, it also paid an equal row after 96 hours.

**Cause.** Two files of a run collided only at the same destination, `split` and amount, and without a period only within `duplicate_window_ms`.

**Fix.** The window no longer applies within a run. A separate file's row also collides by account and `split` at any amount, and by account, destination and amount under any `split`.
Under another account, it collides at any amount if it pays the same holder's main deposit. [The design](../comparison-by-account.md#an-added-row-under-another-account) has the options.

**Cost.** A bonus of exactly the wage's amount needs a run of its own or a confirmation. 0.6.1 passed it if the file listed the wage too.

**Tests.** `RepeatedWageTest.refusesAddedRowsThatRepeatAWorkerOfTheRun`, `refusesAnEqualWageOfAnUndeclaredRunAfterTheWindow` and `addsALateWorkerWhoseGarnishmentIsTheAgencysSecond`.
