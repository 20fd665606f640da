# Held payouts skipped the wait after a pause

**Found by** a model, testing the operator's tools.

**Symptom.** A dated run was delivered manually during a pause. Its release time followed the resume within the lag bound, and 10 of 10 keys arrived twice.

**Cause.** The wait began only if the shard counted a pending payout, and held payouts have their own count.

**Fix.** Every pause and every outage holds all wages that exist at its end. See [the gate](../send-gate.md). The primary commits the hold when the pause begins, so a failover just after the resume keeps it.

**Rejected.** Adding the held count to the test. It misses payouts that were cancelled during the pause, and it changes how a resume is applied, which would have waited for the finalization.

**Cost.** A run that is released within one lag bound after a pause or an outage is delayed until then.

**Tests.** `ManualDeliveryTest.paysNoDeliveredWageAgain`, the cases `HELD`.
