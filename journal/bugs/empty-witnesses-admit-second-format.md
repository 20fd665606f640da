# Two empty witnesses admitted a second formatted coordinator

**Found by** a model, testing the fix of [two formatted coordinators](two-formatted-coordinators-exclude-survivor.md).

**Symptom.** Two sites lost their disks. The witnesses started empty, and both coordinators were formatted. They formed a new ensemble, and `status` told the operator to wipe the survivor.

**Cause.** Two witnesses without a promise counted as proof of a new cluster, but an empty replacement has no promise either. A third witness's promise was ignored, and spare groups were not asked.

**Fix.** `PromiseReply.unused_shards` tells a formatted witness from an empty one, and only formatted ones count. The coordinator asks every witness, waits up to 3 s for all of them, and any promise vetoes.

A formatted peer that was silent for 3 s also let both in. So once a witness has shown a promise, a member with a silent peer waits while the other is silent too, or is a survivor that has not joined yet.

**Limit.** If no witness with a promise answers within 3 s, and the operator has formatted two witnesses as well, the cluster cannot be told from a new one.
Waiting for every witness would stop each new cluster that has a machine down. `admitsNoSecondFormattedMemberBeforeASlowWitnessShowsItsPromise` shows it, and is expected to fail.

**Cost.** A new cluster with one coordinator and one witness down starts up to 3 s later. With one coordinator down, a witness that has a rehearsal's disk must be stopped or formatted first.

**Tests.** `EnsembleAdmissionTest.admitsSecondFormattedMemberBesideWitnesses` and `admitsFormattedMemberBesidePeers`.
