# Two backups through one router aborted each other

**Found by** a model, testing backups.

**How it showed.** On a healthy cluster, one of two overlapping `backup create` commands used up its five attempts, and blamed the router or a shard.

**Cause.** A follower kept one snapshot for each reader, and the reader of a backup is its router. So each attempt closed the other backup's snapshot.

**Fix.** A follower keeps up to four snapshots for a router, and a further one replaces the one that was read least recently. A node still has one.
The first attempt changed nothing, because it looked the reader up in the topology, where a router's loop has no entry.

**Cost.** An abandoned snapshot stays open for up to 15 s.

**Test.** `ConcurrentBackupTest`.
