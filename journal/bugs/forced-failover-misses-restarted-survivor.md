# A forced failover dropped a silent witness that it had not seen survive

**Found by** a model, reading the forced candidacy. **Partly fixed.**

**Symptom.** The only surviving witness restarted, ran for 8 s, and was stopped when the failover was forced. Its unsent payouts were lost, without the refusal that asks for `--discard-witness-records`.

**Cause.** The target knew survivors only from its survey. A witness that restarts without its peers never serves, and so never answers that query.

**Fix.** A follower that has suspected its primary for 3 s, and reaches fewer than two witnesses, also asks the silent ones for their logs. One that answers is a survivor.

**A regression of the first version.** A model that tested it lost 20 of 20 payouts, where 0.6.0 had refused. The witness restarted with a damaged last chunk, and its shorter log
replaced what the target had seen. Once the witness was stopped, nothing was left to refuse for. The target now keeps the longer log of an epoch, and remembers that a journal was damaged.

The next tester left the witness running on an unmounted volume, and lost the payouts again, as 0.6.0 does: its current answer overrode the remembered one. The longer log now counts there too.

**What remains.** A witness that has been silent since the loss, or since the target's restart, looks like a destroyed one. The only rule that covers it asks for the option whenever a witness is silent.
That is every forced failover, so operators would always pass it, and it would also override the refusals that name real records.
A third tester lost 20 of 20 payouts with a witness that restarted on an unmounted volume right after a power cut. It looks like a replaced witness, for the same reason. The runbook now has the operator check the volume.

**Cost.** One query a second to each silent witness while a shard has no seal quorum.

**Tests.** In `ForcedSelectionTest`: `waitsForASilentSurvivingWitnessThatHadRestarted`, `discardsAStoppedWitnessThatLostRecordsOnlyOnRequest` and `discardsAWitnessThatRunsWithoutItsDiskOnlyOnRequest`. `discardsAWitnessThatTheTargetNeverSawSurviveOnlyOnRequest` and `discardsAWitnessThatRestartedWithoutItsDiskOnlyOnRequest` are expected to fail.
