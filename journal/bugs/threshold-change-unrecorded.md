# A change of an approval threshold left no record

**Found by** a model, testing holds.

**Symptom.** An operator lifted a threshold, paid 900,000 USD without an approval, and restored the threshold. `actions` showed nothing, and the employer only its last author.

**Cause.** An employer is a row of its home shard, and its update bypassed the log of operator actions.

**Fix.** The primary appends the action `update_employer` before the update, so no update commits without it. Its reason has the old and the new thresholds. It needs cluster version 7, because release 0.7.0 cannot apply it.

**Rejected.** A required `--reason`. It would break every script that adds an employer, and would not show the values.

**Cost.** If the primary dies between the two records, the log has an action whose update is missing. Its retry records it again.

**Tests.** `HomeSessionTest.recordsEachChangeOfAnEmployerOnce`.
