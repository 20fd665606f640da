# A return without a key kept its alarm after it had found its payout

**Found by** a model, testing returns. Another reproduced it on a local cluster.

**Symptom.** Six returns without a key made their payouts `declined`. `status` stayed critical with `unexplained_receipts`, and the one return that had no payout was hidden among them.

**Cause.** One shard raises the alarm for every such return, and nothing told it that a shard had found the payout.

**Fix.** The shard of the payout sends it a notice, once the return is applied. The resulting record withdraws the finding, or prevents it if it comes first.

**Rejected.** Holding the log's cursor until the notice is delivered. One shard's outage would then stop another's reading of returns, only to end an alarm.

**Cost.** The alarm can show until the payout's shard has searched. It stays for an operator to accept if that shard fails over before the delivery, or if 0.4.0 read the return.

**Test.** `BankEchoTest.keepsTheAlarmOnlyForAKeylessReturnWithoutAPayout`.
