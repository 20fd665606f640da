# A restarted witness did not serve while the third site was down

**Found by** a model, testing failovers on real processes. **Partly fixed.**

**Symptom.** With the third site down, the west coordinator and then the west witness were restarted in good order. All commits stopped, and no remedy in `status` named the way out.

**Cause.** A starting witness may have forgotten a promise. It does without one peer's answer only if two coordinators have run since all three were in contact, which a coordinator that restarts during the outage has not.

**Fix.** A witness that stops in good order leaves its promises in the coordinators' memory. Its next incarnation starts if two coordinators still have them. They have then run since that stop, so their quorum also has every later epoch.
Only the first incarnation that asks gets the promises, and only with the same store. A witness that still must wait reports `witness_awaits_peer`, with `site declare-lost` as the remedy.

**What remains, and why.** If the witness crashes, or its coordinator restarts after it has stopped, it waits. Nothing that it can reach tells that case from this one: east was cut off, west and the third site took an epoch and committed in it,
the third site went down, and west's coordinator and witness came back from old disks. East then knows nothing, the west processes have forgotten, and serving would let the old primary commit over acknowledged payouts.
Letting the running witness vouch for the restarted coordinator was considered. It fails if a seal that was delayed across that restart arrives afterwards.
Storing each promise in two coordinators' memory before it is made would close that gap, at one more round trip in every failover. It was not built, because it cannot help when the coordinator restarts with the witness, as in a power cut.

**Cost.** A witness's stop takes up to 500 ms longer while a coordinator is down.

**Tests.** `WitnessRestartTest`. Its `commitsAgainAfterACrashWithoutAnOperator` is expected to fail.
