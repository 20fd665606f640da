# A rejected replacement kept its claim behind a valid one

**Found by** a model, testing corrected files.

**Symptom.** A batch had a valid replacement, and then one of a paid payout of that account. The second was rejected, and its correction to another account got `idempotency_conflict`.

**Cause.** Behind a deferred write, the primary skipped the check for any original that exists, and the router took that for a passed check.

**Fix.** The check is skipped only if the original itself is replaceable.

**Cost.** None. A refusal for another reason, such as a cancelled `pay_run_id`, still follows the claim there, because after a restore the earlier write can change the answer.

**Test.** `RouterRequestTest.leavesTheKeyUnclaimedForAPaidOriginalBehindAValidReplacement`.
