# A rejected replacement keeps its key bound to the account

**Found by** a model, testing replacements.

**How it shows.** A submission with a wrong `account_id` is rejected, because that account lacks the payout in `replaces`. The corrected one gets `idempotency_conflict`. Nothing is paid, and a new key works.

**Cause.** The key's shard commits the claim before the account's shard checks `replaces`, and a claim is permanent.

**Not fixed.** Releasing a claim is unsafe, because a delayed write that relies on it could then give the key two payouts. The router could read the replaced payout before it claims the key, which would
cover all but a race. That adds a read to every replacement, must not refuse a replay, and was not tried.

**Test.** `RouterRequestTest.leavesTheKeyOfARejectedReplacementUnclaimed`, which is expected to fail.
