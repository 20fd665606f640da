# A lagging log made a forced failover pay twice

**Found by** a model, testing restores.

**How it showed.** The bank's log lagged by 100 s. An operator forced a failover, confirmed the fence truthfully, and ran the payroll again. All 100 payouts were paid twice. A restore had the same code.

**Cause.** `ForcedRecovery` took the first end of the log after the confirmation as final.

**Fix.** The deciding scan begins at least the [lag bound](../receipt-lag.md) after the confirmation. That entry has the other options.

**Cost.** The shard refuses writes for 5 minutes more, unless the bank states a lower bound.

**Test.** `ReceiptLagTest.readsTheLogAgainAfterTheLagBoundInAForcedFailover` and `readsTheLogAgainAfterTheLagBoundInARestore`.
