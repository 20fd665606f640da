# A request answered `not_committed` after a part of it had committed

**Found by** a model, testing the router.

**Symptom.** After a forced failover had lost a session's record on one shard, that session cancelled a pay run. The reply was
`token_lost` with `not_committed`, and the other shard's half of the run was cancelled for good. `receipts/accept` and
`receipts/declare-other-systems` answered `not_committed` when the status read after their commit failed.

**Cause.** The outcome belonged to the error, and the error came from whichever step failed last. Each endpoint with several steps had to
remember to change it, and the pay run's did so only for a 503.

**Fix.** The outcome now belongs to the exchange. `AdminClient.sendInSession` counts every change that it sends, and takes it back only if the
shard certainly refused all of it. While the count is above zero, every failure is `unknown`. A new endpoint needs no code for that.

The same mistake was in four more places:

- `ControlClient` reported a token's refusal as certain, although an earlier attempt of the same request could have committed.
- A manifest's keys go to several shards.
- A settlement with an outdated contradiction count is refused, but withholds its keys. The node now marks that result as partly applied.
- A digest with an unpaired surrogate was stored as `?`, was then not found in the reply, and got a version conflict. Operator requests now refuse such text.

**Rejected.** Checking the token on every shard before the cancellation. A shard can fail over between the check and the change, so the rule
above is needed anyway, and one silent shard would delay an urgent cancellation on the others.

**Cost.** A request that one shard refuses while another's reply is outstanding is `unknown`, even if that one refuses too.

**Test.** `OperatorOutcomeTest`.
