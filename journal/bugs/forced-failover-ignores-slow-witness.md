# A forced failover ignored a surviving witness

**Found by** a model, testing forced failovers on real processes.

**Symptom.** The only surviving witness had 200 acknowledged, unsent payouts, and its fsyncs took 2 s. After the forced failover all 200 were `not_found`. The same happened with a healthy witness if the request was sent twice, or if a first candidacy had not finished.

**Cause.** The candidate read only the witnesses that it had sealed within 1.5 s, and a seal's reply needs an fsync. It also asked only the group in the coordinators' record, which an unfinished forced candidacy has already replaced.

**Fix.** The first fix waited up to 60 s for the seal. That outlasted the command, so the operator repeated it, and met the second cause.

Now a forced candidate also queries every witness of every group, which needs no fsync, and reads an unsealed one as it reads a node. It skips a witness that predates a forced epoch in its own state.

**Cost.** One query to each witness every 200 ms, for 1.5 s.

**Test.** `ForcedSelectionTest.copiesFromASurvivingWitnessWithASlowDisk` and `copiesFromTheOldGroupAfterAnUnfinishedForcedCandidacy`.
