# A forced failover dropped a witness's damaged last chunk without a refusal

**Found by** a model, testing the [fix for damaged chunks](forced-failover-stops-at-damaged-chunk.md). **Partly fixed.**

**Symptom.** One bit flipped in the last chunk of the only surviving witness, which then restarted. The forced failover succeeded without `--discard-witness-records`, and lost that chunk's payouts.

**Cause.** Only a later chunk shows which positions an unreadable entry had. Without one the log just ends earlier, and has no damaged range. The witness counted itself as empty, but its answer to a query for its log did not say so.

**Fix.** That answer sets `empty_since_readmission` if unreadable entries follow the log's last chunk, and no primary has readmitted the witness since. `ForcedPrecheck` then asks for the option.

**Rejected.** `mayHaveLostChanges` is also true after damage in the middle of a log, and false at the second start, because the first one writes a checkpoint.
The usual meaning of `empty_since_readmission` includes every new witness. A made-up range in `logs_after_damage` would be taken as evidence.

**What remains.** A journal follows each write with another within 150 ms. If the process stops before that, damage in the write leaves the same bytes as a torn write, and [no format can tell them apart](../leads-of-witnesses.md#damage-in-a-journals-last-write-passes-as-a-torn-write).
The candidacy does not repeat this check, so it misses a witness that first answers after the epoch is taken. A fix was not attempted.

**Cost.** An unreadable entry has no shard, so an idle shard can need the option for another shard's damage. Witnesses and nodes of 0.6.0 neither set nor read the field in this answer.

**Tests.** In `ForcedSelectionTest`: `discardsTheDamagedLastChunkOfAWitnessOnlyOnRequest`. `discardsTheDamagedLastWriteOfACrashedWitnessOnlyOnRequest` is expected to fail. So is `discardsADamagedWitnessThatFirstAnswersDuringTheCandidacyOnlyOnRequest`, whose control without damage is `copiesFromAWitnessThatFirstAnswersDuringTheCandidacy`.
