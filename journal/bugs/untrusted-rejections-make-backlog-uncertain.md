# After a false refusal, rejections made a whole backlog uncertain

**Found by** a model, testing the [isolation of rejected payouts](unsent-rejected-payouts-block-recovery.md).

**How it showed.** After one detected false refusal, the bank answered 422 for 20 s. 4,000 of 4,000 payouts became `uncertain`.

**Cause.** A rejection of the content counted as a success for the shard's `BatchSizeLimit`, because it leaves nothing uncertain. That is false while refusals are untrusted.

**Fix.** It counts as a success only while they are trusted. The same run then left 223 `uncertain`.

**Cost.** Until `refusal_trust_version` is raised, a rejected pay run passes each shard at one payout a second.

**Test.** `BankBehaviorTest.keepsABacklogPendingWhileTheBankRejectsEveryRequestAfterAFalseRefusal`.
