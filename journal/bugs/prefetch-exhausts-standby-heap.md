# After a lag, the standby ran out of heap in every promotion

**Found by** a model, testing the storage.

**Symptom.** A gap had the cancellation of 70,000 payouts of 7.5 KB. The standby collected garbage for a minute and exited, in three of three starts.

**Cause.** Other threads read the rows of the next six slices. A slice is 256 KiB of log, and names a row in 8 bytes, so it could hold 200 MB.

**Fix.** A slice's prefetch stops at 6 MiB for each table, and the event loop reads the rest. An ordinary slice names about 10,000 rows of 300 bytes, so it is not affected.

**Rejected.** Smaller slices: they would slow every failover.

**Tests.** `RowTableTest.prefetchesABoundedNumberOfBytes`.
