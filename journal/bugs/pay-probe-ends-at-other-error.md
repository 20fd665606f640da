# `pay --pay-run` gave up during the first read after one unrelated error

**Found by** a model, testing a new cluster with the first router of `--url` down.

**How it showed.** The command printed no cause, and exited with 6 after 123 s of the wait. With that router up, it waited and exited with 0.

**Cause.** The probe of the manifest makes single attempts, and the wait ended at the first error with another cause, here a refused connection. The registration after it had only the retry timeout.

**Fix.** The probe goes on after other transient errors, and respects a router's `Retry-After`. It fails the command when only such errors have occurred for the retry timeout.

**Rejected.** Repeating the registration instead would let `pay` check the file before the first read has ended, which the wait is meant to prevent.
Going on to the check after the probe's timeout would double the time until `pay` reports a cluster that is down.

**Cost.** While the manifest cannot be read, `pay` exits with 6 without the check of the rows against earlier payments. Without `--pay-run` there is no probe. We expected `--corrects` alone to give up for that reason, but it reads only the summary of its run, which a shard answers during the wait. It paid its file in one trial on a new cluster and in one on a restarted cluster.

**Test.** `PayManifestProbeTest`.
