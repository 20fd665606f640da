# A verified backup was older than `--max-staleness`

**Found by** a model, testing backups on real processes.

**How it showed.** A backup that was taken just after a follower's restart had 10 of 1,010 payouts, all acknowledged over a minute earlier.

**Cause.** The router checked the staleness of the follower's state in memory, and copied its key-value store. That is as old as its last write, or after a crash its last flush.

**Fix.** The first read names the position that the follower reported with its staleness. A follower whose store lacks it writes its state at once, and the router asks again for up to 5 s.

The same tester found that `backup verify` accepted a manifest with a changed time or without its last shard. The manifest now has a checksum.

**Cost.** A shard's copy usually starts 0.2 s later. A follower that writes nothing, as during a reconciliation, fails the attempt.

**Test.** `BackupContentIT`.
