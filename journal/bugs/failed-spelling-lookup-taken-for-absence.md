# A failed lookup let a corrected file repeat too-late wages

**Found by** a model, testing the latest fixes of `pay`.

**Symptom.** January paid `00100`, and the cancelled February run `100`. One lookup of the corrected file's check got 503 `overloaded`, and 40 wages were paid again under their January IDs. A stopped shard did the same.

**Cause.** For an account with payouts, every error about another spelling was dropped. That rule was meant for guesses, but also covered the spellings that [the run itself lists](corrected-file-with-uncommon-spelling.md), and the shards missing from that list.

**Fix.** A row waits for each listed account, for each shard that the list omits, and after any failure of a router.

**Rejected.** Waiting for every guess would stop nearly every payroll with numeric IDs while one shard is down. So a known account still skips a guess on such a shard, which serves only to find a further run.
A row that repeats a stopped wage does not wait for the list, because that wage is unpaid.

**Cost.** While a shard is down, the other rows of a file that shows an open run wait.

**Tests.** The three `defersKnownAccount` tests of `CancelledRunCheckTest`.
