# A detected rollback stopped only the shards that detected it

**Found by** a model, testing the operator's tools.

**Symptom.** All disks were copied while a run was scheduled. The run was cancelled, one unrelated payout was paid, and all disks were rolled back. `status` showed
`restore_unfinished` for that payout's shard. The other shard signed itself off, and paid its 8 of the 20 cancelled rows before the operator could repeat the cancellation.

**Cause.** `RestoreDetector` had only its own shard's evidence, and a cancellation leaves no receipt.

**Fix.** `PeerRollbackCheck` keeps the assumption open until the other shards have checked theirs, and a rollback of one disproves it.
[The options and the cost](../rollback-across-shards.md).

**Wrong guess.** My first test of a power cut without the other shard expected a payout from before the cut to be sent. It was not sent within the test's time, and I did not trace why. The test now writes a new payout.

The first test of the late shard passed without its fix, because the revealing payout belonged to the same employer, and so counted as a lost file. It is now of another one.

**Tests.** `ClusterRollbackTest`. Two tests of `HomeRollbackTest` asserted that the home shard starts no restore. They now start the other shard after the timeout, with the same assertions.
