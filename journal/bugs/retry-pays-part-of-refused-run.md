# A retry paid a part of a refused run

**Found by** a model, testing the SDK through failovers.

**Symptom.** One shard was down, and a run of 40 rows was refused for a row with another date. The 17 rows of that shard were resent and paid.

**Cause.** A refused row may still replay a stored payout, so it fails transiently while its shard is down. The other rows got the final refusal. The resent rows were a new file, without the bad row.

**Fix.** If one refused row of a run fails transiently, the router gives all of them that error. Any client that resends its transient failures then resends the whole file.

**Rejected.** Resending whole runs in the SDK: programs that use the API would keep the bug. Giving the final refusal at once: it would deny a stored payout. Blocking the run, as a finding does: the corrected request would be refused too.

**Cost.** During the outage, the client sees `shard_unavailable` instead of the file's problem.

**Tests.** `RefusedRunRetryTest`.
