# A forced failover discarded the records of a surviving witness

**Found by** a model, reading the forced candidacy. **Partly fixed.**

**Symptom.** A forced failover succeeded without acknowledged, unsent payouts that a running witness had.

| Case | Cause | Now |
|---|---|---|
| The witness had restarted after the loss of its peers | It cannot adopt the epochs without them, so it answered no query, however long the operator waited. | It answers a query for its log and unfenced reads of records, which rely on no promise. |
| It answered after 1.5 s | The selection had a fixed time. | The target waits up to 20 s for a witness that it has seen with later records at least 3 s after the primary's last heartbeat. Then it gives up. |
| It had trimmed past the target's position | Only a node that was too far ahead stopped the candidacy. | The request is refused, so that a node with the records in between can be started. |
| It had a later history, from which the target had diverged | The check compared only the log's base with the target's end. | The request is refused. The same comparison now covers nodes. |

**Fix.** `ForcedSelection` tells whether a log ends after the selected one. Epoch starts at a log's end do not count: an unfinished candidacy leaves one, which would rank a shorter log above a longer one.
The target checks its survey before it takes an epoch, because a forced epoch rules out the ordinary failover that a returning node would otherwise make. The candidacy checks again with every log.
`--discard-witness-records` overrides the refusal.

**Rejected.** Waiting for every silent witness delays each forced failover, since two are dead by definition. Stopping the witness cannot replace the option, because other shards share it, and it may be in the group to install.

**What remains.** If no node continues into the witness's log, its records cannot be applied: the missing part may hold the batches and cancellations on which they depend. Importing only their payouts needs a new kind of ledger entry, and was not attempted.
A witness that the target has never seen to survive, and that is silent for 1.5 s, [counts as dead](forced-failover-misses-restarted-survivor.md).

**Cost.** The last resort can need a second command. If only the candidacy finds the witness, the operator gets a timeout, and the cause is in the target's log.

**Tests.** In `ForcedSelectionTest`: `copiesFromASurvivingWitnessThatHasRestarted`, `copiesFromASurvivingWitnessThatAnswersLate`, `discardsASilentSurvivingWitnessOnlyOnRequest`,
`waitsForTheNodeThatContinuesIntoATrimmedWitness` and `promotesNoDivergedTargetOverTheLaterHistoryOfAWitness`. `recoversThePayoutsOfATrimmedWitnessWithoutTheRecordsBeforeThem` is expected to fail.
