# A lagging log hid old disks

**Found by** a model, turning the manual's residual risks into tests.

**How it showed.** Copies of all disks, with 50 pending payouts, were put back after those were paid. The bank's log lagged by 120 s, and all 50 were paid twice.

**Cause.** The first end of the log confirmed the assumption that the witnesses' disks were current.

**Fix.** Only a scan that begins at least the [lag bound](../receipt-lag.md) after the promotion confirms it. Earlier scans still run, and can disprove it.

An orderly stop looked like a way to skip the wait. It proves nothing, because cold copies are made after one.

**Cost.** After a power cut, payments resume 5 minutes later, unless the bank states a lower bound. Each shard reads the last page at least twice.

**Test.** `ReceiptLagTest.detectsRolledBackDisksByAReceiptThatAppearsLate`. `waitsForNoLagBoundInANewClusterOrAnOrdinaryFailover` guards the other direction.
