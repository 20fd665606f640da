# A forced failover dropped a silent witness that it had not seen survive

**Found by** a model, reading the forced candidacy. **Partly fixed.**

**Symptom.** The only surviving witness restarted, ran for 8 s, and was stopped when the failover was forced. Its unsent payouts were lost, without the refusal that asks for `--discard-witness-records`.

**Cause.** The target knew survivors only from its survey. A witness that restarts without its peers never serves, and so never answers that query.

**Fix.** A follower that has suspected its primary for 3 s, and reaches fewer than two witnesses, also asks the silent ones for their logs. One that answers is a survivor.

**What remains.** A witness that has been silent since the loss, or since the target's restart, looks like a destroyed one. The only rule that covers it asks for the option whenever a witness is silent.
That is every forced failover, so operators would always pass it, and it would also override the refusals that name real records.

**Cost.** One query a second to each silent witness while a shard has no seal quorum.

**Tests.** In `ForcedSelectionTest`: `waitsForASilentSurvivingWitnessThatHadRestarted`. `discardsAWitnessThatTheTargetNeverSawSurviveOnlyOnRequest` is expected to fail.
