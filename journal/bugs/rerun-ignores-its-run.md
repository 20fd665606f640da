# A rerun ignored the later files of its own run

**Found by** a model, testing the clients. Release 0.6.1 had refused it, in a test that 0.7.0 deleted.

**Symptom.** `pay` was killed after the admission. A copy with rewritten IDs was confirmed and paid in the same run. The first command was then repeated, and paid everyone again.

**Cause.** A rerun was compared with later files, except those of its run. The same gap let a killed correction of an unsubmitted row be finished after a second correction had been confirmed.

**Fix.** The exception is deleted, and a rerun also looks at later corrections of its wage. A row that has a payout is still a replay.

**Tests.** `RepeatedWageTest.refusesTheRerunOfARowThatALaterFileOfItsRunHasPaid` and `refusesTheRerunOfACorrectionThatAnotherHasPaidSince`.
