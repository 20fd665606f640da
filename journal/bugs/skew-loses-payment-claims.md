# After a forced failover, clock skew between shards lost payment claims

**Found by** a model, testing clocks.

**Symptom.** One shard's clock was 45 s behind, and another shard lost its last records. A file that one employer had paid was then paid under another employer to 9 of 40 workers.

**Cause.** The shard rebuilt its claims from the payouts since its last surviving record, less 10 s. Other shards' clocks had dated those payouts.

**Fix.** It reads the payouts of the last 35 days, as the rebuild of the files does.

**Rejected.** A larger margin, which is another guess. Stopping at the first payout whose claim has survived: a file can be admitted long before its rows are submitted.

**Cost.** After a restore or a forced failover, each affected shard scans 35 days of every shard's keys. That was not measured at full size.
The check for rolled-back disks keeps its margin, because it runs at every restart of the whole cluster.

**Tests.** `EmployerTest.rebuildsThePaymentClaimsOfPayoutsThatASlowClockHasDated`.
