# A restore forgets a false refusal that followed the backup

**Found by** a model, testing restores.

**How it shows.** `bank_processed_refused_request` is gone after the restore, so refusals are trusted again.

**Cause.** Only the shards' logs and the gateways' memory have `false_refusal_version`.

**Not fixed.** The backup and the bank's log are the same whether the bank answered that request with 200 or with 429. Distrusting refusals after every restore would leave each throttled payout
uncertain, at every bank, until the topology files are edited. A resend still needs its own empty lookup, and the next false refusal that a lookup reveals stops resends again.

**Test.** `RestoreLimitsTest.remembersAFalseRefusalThatFollowedTheBackup`, which is expected to fail.
