# A failover forgot the lag bound of a bank that was then replaced

**Found by** a model, testing the fix of [a change of bank](change-of-bank-ends-outage-wait.md).

**Symptom.** A bank stated 15 minutes, and went down. After a failover and a change of bank, its log was read after only `receipt_lag_bound_ms`, and 10 of 10 manual deliveries were paid at both banks.

**Cause.** The stated bound was committed only at the change, and the successor had never heard it from a gateway that could send.

**Fix.** Every wait commits a stated bound that exceeds the settings. A gateway that cannot send can also raise the bound, though never lower it.

**Cost.** None.

**Tests.** `ManualDeliveryTest.keepsTheStatedLagBoundOfAReplacedBankAcrossAFailover`.
