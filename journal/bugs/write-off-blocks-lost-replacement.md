# A write-off made a lost replacement unrepeatable

**Found by** a model, reviewing the [fix of withheld chains](withheld-chain-cannot-be-linked.md).

**Symptom.** A restore lost the second payout of a chain, and rebuilt the paid third. An operator wrote the first off. The repeated second was refused, so the chain stayed unlinked, and the account's other failed payouts could not be replaced.

**Cause.** A write-off forbade every replacement, also one with a withheld key, which is never sent.

**Fix.** No order against a second payment stops a withheld key: neither a write-off nor its run's cancellation. The payout is `uncertain`, and inherits the write-off.
Only the shard knows the withheld keys, so the router leaves the reissue of a written-off payout to it.

**Cost.** Such a refusal takes a write, and claims the derived key for the same account.

**Test.** `LostReplacementTest.linksAChainWhoseFirstPayoutIsWrittenOff`.
