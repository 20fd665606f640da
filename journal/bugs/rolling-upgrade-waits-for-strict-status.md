# The manual's rolling upgrade could not pass its first process

**Found by** a model, testing the upgrade from 0.6.0.

**Symptom.** The runbook said to wait for `status --strict` after each restart. That fails with `version_differs` until the last process is upgraded.

**Cause.** The procedure was written for restarts within one release. Every earlier upgrade had stopped the cluster.

**Fix.** The runbook says to wait until that is the only warning. A lower severity would not help, because the old release's routers raise the warning too.

**Cost.** None.

**Test.** None, since only the manual changed.
