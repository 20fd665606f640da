# A moved archive and one stale topology file delivered every queued wage twice

**Found by** a model, testing the adapter `nacha`.

**Symptom.** The archive was copied and `options.archive` changed, except on one gateway. Both copies sent their queue: 100 of 100 wages arrived twice.

**Cause.** A copy had the same ID as its original, and nothing said which was in use.

**Fix.** The archive knows its location, and the first gateway on a copy ends the original's log with a move. [The design](../file-destinations.md#two-copies-of-an-archive) has the rejected options and the limits.

**Cost.** The object `location`, and the option `previous_archive` for an original that cannot be closed. A gateway answers no read until it has indexed the archive.

**Tests.** `NachaProviderTest.goesOnInOnlyOneCopyOfAnArchive` and `usesTheCopyOfAnUnusableArchiveOnlyIfAnOperatorSaysSo`.
