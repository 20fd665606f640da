# A power cut was taken for a restore (open)

**Found by** a model, testing the receipt log on real processes.

**Symptom.** The bank's log had one entry with neither a key nor an ID, which the cluster had already reported. After all processes were killed and started again, the shard opened a restore's ledger, and paid nothing. It was seen once, without a control.

**Cause.** By reading: the check for old disks reads again from the [stable cursor](cursor-passes-hidden-receipts.md), and `ReceiptLogScans.recordKeylessEntry` takes an entry without an ID for a new one each time.

**Fix.** Not attempted. The stable cursor stays, because it prevents a double payment.

**Cost.** None.

**Test.** None yet.
