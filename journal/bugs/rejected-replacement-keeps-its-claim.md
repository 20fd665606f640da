# A rejected replacement kept its key bound to the account

**Found by** a model, testing replacements.

**Symptom.** A submission with a wrong `account_id` was rejected, because that account lacks the payout in `replaces`. The corrected one got `idempotency_conflict`. Nothing was paid, and a new key worked.

**Cause.** The key's shard committed the claim before the account's shard checked `replaces`, and a claim is permanent.

**Fix.** The router first sends a replacement without a claim, marked `check_replacement`. No copy of that write can create a payout. The primary replays it, rejects it, or answers
`STALE_CLAIM`, and only then is the key claimed. The account's later writes in the message get `STALE_CLAIM` too, which keeps their order. After a rejection the router reads the key, because
a key that has a payout on another shard must still get `idempotency_conflict`.

**Rejected.** Releasing a claim is unsafe, because a delayed write that relies on it could then give the key two payouts. Reading the original before the claim needs no new field,
but reads are throttled, so a large batch would have been either refused or left unchecked.

**Cost.** A new replacement takes one more round trip to its primary, and its claim is not delegated. A rejection takes a read, and becomes a retryable refusal if that fails.
The key is still claimed if the batch repeats it, because its first item must claim it, or if the original stops being replaceable after the check. The account is then the original's.

**Tests.** `RouterRequestTest`: `leavesTheKeyOfARejectedReplacementUnclaimed`, `leavesTheKeyUnclaimedAndKeepsTheOrderBehindAValidReplacement` and `reportsAConflictForAnInvalidReplacementUnderAUsedKey`.
