# A restore forgets a false refusal that followed the backup

**Found by** a model, testing restores.

**How it shows.** `bank_processed_refused_request` is gone after the restore, so refusals are trusted again.

**Cause.** Only the shards' logs and the gateways' memory have `false_refusal_version`.

**The detection cannot be restored.** The backup and the bank's log are the same whether the bank answered that request with 200 or with 429. Distrusting refusals after every restore would leave each throttled payout
uncertain, at every bank, until the topology files are edited. A resend still needs its own empty lookup, and the next false refusal that a lookup reveals stops resends again.

**Fix.** The loss mattered because a trusted refusal could be paid twice within the lag bound. Since [every resend waits for that bound](overtaken-false-refusal-pays-twice.md), it cannot. Only the alarm is lost, until the next false refusal.

**Test.** `RestoreLimitsTest.paysAFalseRefusalOnceAfterARestoreHasLostAnEarlierOne`. It replaces a test that required the alarm right after the restore.
