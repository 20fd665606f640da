# A resend ignored the unexplained receipts of other shards

**Found by** a model, testing the core.

**How it showed.** With `provider_request_bound_ms`, a bank stored a payout's key and account ID in capitals. One shard raised `unexplained_receipts`, and the other sent the payout again.

**Cause.** A finding is stored on the shard of the receipt's account, or on one fixed shard if it has no key. `ResendProofs` checked only its own shard.

**Fix.** Every other shard must confirm a complete scan that began after the bound, and report the age of its last finding. An open alarm, or a finding since the payout's creation, stops the resend.
Asking only for the alarms would not do, because the other shard may not have read the receipt yet.

**Cost.** A resend takes one more lookup pass, up to 8 s, and waits while any shard is down. Under traffic it also waits for a scan from the [stable cursor](cursor-passes-hidden-receipts.md), up to about a lag bound.
An unexplained receipt now leaves the older uncertain payouts of all shards to the operator.

**Test.** `LogCoverageTest.resendsOnlyIfNoShardHasAnUnexplainedReceipt`.
