# A restore continued the log of an earlier restore

**Found by** a scripted test, written for a model's lead about disks from before a restore.

**How it showed.** A backup was restored twice, and one node kept its disk from the first time. The second restore copied that node's log, with its epoch and its payouts. If the first was a drill,
the drill's payouts would become production's.

**Cause.** A restored state has no history ID until its first epoch, and matches every store with the same parent. The forced candidacy took the most advanced such log.

**Fix.** The candidacy that starts a restore asks no other node for its log. That alone left a restored follower stuck, because it had fetched from the stale node and adopted its ID. So a restored node,
like an empty one, now copies only a history that a primary or two witnesses have confirmed.

**Cost.** None.

**Test.** `RestoreTest.restoresBesideANodeThatKeptItsDisk`.
