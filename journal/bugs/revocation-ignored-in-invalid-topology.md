# A revocation was ignored beside an invalid change

**Found by** a model, testing the operator's commands.

**Symptom.** The topology with a gateway's revocation also changed a witness's group. The revoked gateway sent 10 of 10 new payouts.

**Cause.** Revocations were taken from a file that had passed validation, and only a later comparison could reject it without them.

**Fix.** After any rejection, the process reads the revocations from the file's plain JSON. It ignores the generations in another cluster's file, whose
process names may be the same. A file that is not JSON still changes nothing, and shows as `topology_rejected`.

**Test.** `TopologyReloaderTest.appliesTheRevocationsOfAnInvalidFile`.
