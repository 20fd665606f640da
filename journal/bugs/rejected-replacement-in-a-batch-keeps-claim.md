# Some rejected replacements in a batch kept their claims

**Found by** a model, testing replacements. The [earlier fix](rejected-replacement-behind-valid-one-keeps-claim.md) had left these cases.

**Symptom.** A rejected replacement's key got `idempotency_conflict` for another account. Its batch had it twice, or had a valid replacement of that account before it, as with two replacements of one original.

**Cause.** The router skipped the check for any repeated key. Behind a deferred write, the primary answered a skipped check like a passed one.

**Fix.** Only a key that the batch has for several accounts is claimed unchecked. Behind a deferred write, a check passes only if the replacement is valid now and no earlier write has its original.
Otherwise the result has `check_deferred`, and the router repeats the check after those writes.

**Rejected.** Deferring every such check would take a round trip for each valid replacement of an account.

**Cost.** One more round trip for such a rejection. A key for two accounts is still claimed by its first item, which must win. So is one whose original changes between the check and the write.

**Tests.** `RouterRequestTest.leavesTheKeyUnclaimedIfTheBatchRepeatsARejectedReplacement` and `leavesTheKeyUnclaimedForASecondReplacementOfOneOriginal`.
