# A power cut was taken for a restore

**Found by** a model, testing the receipt log on real processes.

**Symptom.** The bank's log had one entry with neither a key nor an ID, which the cluster had already reported. After all processes were killed and started again, the shard opened a restore's ledger, and paid nothing.
More than 64 recent entries with an ID and no key did the same.

**Cause.** The check for old disks reads again from the [stable cursor](cursor-passes-hidden-receipts.md). It recognized a repeated entry without a key by a fingerprint. It kept only 64 of those, and entries without an ID all look alike.

**Fix.** The cursor counts the entries without a key, as it counts all entries. Such an entry proves old disks only if the log now has more of them than the shard had committed.

**Rejected.** A fingerprint that ignores the missing ID would hide a further entry, which may be a lost payout's only trace. An entry's offset is no identity either, because a late receipt can appear before it.

**Open.** Another model found that the upgrade from 0.5.0 still shows it, because that release stored no count. Trusting the first count would hide old disks at that start, so the upgrade steps say to wait.

**Cost.** Two integers in each progress record. If the bank rejects the cursor during that check, the counts are not comparable, and only the fingerprints apply.

**Test.** `LogCoverageTest.startsNoRestoreForKeylessEntriesThatNoFingerprintIdentifies`. `startsARestoreForAFurtherEntryWithoutAKeyOrAnId` checks that a new entry still counts.
