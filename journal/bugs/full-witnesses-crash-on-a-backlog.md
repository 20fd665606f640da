# Full witnesses crashed on a backlog, and could not start again

**Found by** a model, testing storage on real processes with disks of 32 MiB.

**Symptom.** The standby was down and the outbox paused until the witnesses were full. After the resume, all three exited on a full disk, with 27,000 of 120,000 payouts paid. They exited again at every start.

**Cause.** A full witness took the outbox's records without any bound, and its reserve did not depend on the backlog. The three journals are equal, so they failed together.
Each start then wrote zeros over the sparse end of the newest segment, which needs up to 4 MiB, so a journal on a full disk could never be trimmed.

**Fix.** The primary reports its pending count, and the witness reserves 256 bytes for each, so the backlog is paid on full witnesses. That is an estimate, so there are hard limits too. With half of the reserve left,
no batch begins, and `status` shows `witness_disks_full`. With a quarter left, only an epoch start is taken, since only an active primary can trim. A chunk that does not fit is always refused.
A start now truncates the segment's end instead of overwriting it, also on a node, and an almost full disk gets no preallocation.

Skipping the bytes that already read as zeros was rejected: after a failed fsync the page cache shows zeros that the disk does not have.

**Cost.** A witness whose disk is its limit holds fewer pending payouts, down to about half. A start has one more fsync. A disk that release 0.4.0 has filled to its last block needs a few free MiB from the operator,
because nothing can be trimmed before a new epoch is stored.

**Tests.** `WitnessSpaceTest.paysItsBacklogOnWitnessesWhoseDisksAreFull` and `stopsSendingAndStillFailsOverWhenOtherFilesTakeTheReserve`; `JournalLogStoreTest.opensAndTrimsOnAnAlmostFullDiskWithoutAllocatingItsExtension`.
