# A backlog with long keys stalled on full witnesses

**Found by** a model, reading the fix of [the crash on a backlog](full-witnesses-crash-on-a-backlog.md).

**Symptom.** In the simulation, with keys of 255 characters, 2,850 of 3,850 payouts stayed pending with `witness_disks_full`. A first test missed it: it only checked that the bank had the payouts, and their outcomes were what did not fit.

**Cause.** A witness reserved 256 bytes for each pending payout, but its batch and its outcome both have the key.

**Fix.** It reserves 640 bytes. Counting the pending keys' bytes would need a new total in the state, and a migration.

**Cost.** A witness whose disk is its limit reaches the reserve's cap, half of the disk, with fewer pending payouts.

**Test.** `WitnessSpaceTest.paysABacklogWithTheLongestKeysOnWitnessesWhoseDisksAreFull`.
