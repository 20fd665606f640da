# A change of bank during a full stop looks like a restore

**Found by** a model, reading `RestoreDetector`.

**How it showed.** In the simulation, every machine stopped, and restarted with a new bank that had one receipt of an earlier system. The shard started a restore epoch, which waits for an operator.

**Cause.** After a full stop the disks may be old copies, and a receipt for an unknown key counts as proof of that. Only the cluster's very first read is exempt.

**Failed attempt.** We exempted the first read of each bank in force. The case then ended with `unexplained_receipts`, but `RestoreTest.detectsRolledBackDisksAtAProviderThatOnlyTheLostHistoryUsed` failed with all 3 seeds.

**Still open.** Disks from before a change of bank give the shard the same log, the same files and the same receipts, and a receipt does not name its sender. A missed restore would send payouts whose cancellation is lost, so the
shard must assume one. Changing the bank while the cluster runs avoids the case, and so does declaring the other system's key prefixes before the stop.

**Test.** `FirstReadTest.startsNoRestoreAfterAChangeOfBankDuringAFullStop` is expected to fail.
