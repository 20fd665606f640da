# A forced failover dropped the records after a damaged chunk

**Found by** a model, testing forced failovers on real processes.

**Symptom.** One bit flipped on the only surviving witness. The forced failover succeeded without a warning, and also lost the 100 payouts of a later, intact chunk.

**Cause.** A witness described its log only up to the first damage.

**Fix.** Its status also lists the intact parts after each damaged range. The target copies them if another log has the damaged range. Otherwise it needs `--discard-witness-records`.

**Cost.** One more field in the status. Damage in the journal's last entry is not reported: the first version of the test flipped a bit there, and the failover was not refused. That has [its own fix](forced-failover-drops-damaged-last-chunk.md).

**Tests.** In `ForcedSelectionTest`: `discardsTheRecordsOfADamagedWitnessOnlyOnRequest` and `copiesTheRecordsAfterADamagedChunkThatTheTargetHas`.
