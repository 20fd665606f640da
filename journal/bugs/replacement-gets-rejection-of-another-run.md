# A valid replacement got the rejection of an earlier item of its batch

**Found by** a model, testing replacements on a local cluster.

**Symptom.** A batch had one replacement twice, first in a cancelled run and then in an open one. Both were rejected for the cancelled run.

**Cause.** The primary remembers rejections, so that a duplicate message gets the same results. Their key lacked the pay run.

**Fix.** The key includes `pay_run_id`.

**Cost.** None.

**Test.** `LostActionsTest.acceptsAReplacementThatItsBatchFirstSubmitsInACancelledPayRun`.
