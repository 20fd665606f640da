# One stall of shared storage deposed a healthy primary

**Found by** `FalseFailoverIT.keepsPrimaryWhileStandbyIsStalledOrRegionsAreCut`, which failed once on a CI server with epoch 2 instead of 1. That server kept no logs,
so the cause of that run is inferred.

**Search.** Each row is that test's first phase on real processes.

| Added fault | Unplanned promotions |
|---|---|
| None, at a load average of up to 157 on 32 cores | 0 of 11 |
| Every process paused together for 1.3, 2 and 5 s | 0 of 3 |
| One fsync of every process delayed by 1.5, 2.5 and 4 s | **3 of 3** |
| Four clusters on 6 cores, a fifth of their share on that server | 2 of 12 |

The first guess, a pause of the whole machine, was wrong: the primary's next message arrives before a follower has two verdicts. In the last row the primary really was slow for
over 4 s while a follower's probe was fast, which is a documented reason to move. The server's run took no longer than usual, so the disk is the likelier cause.

**Cause.** A heartbeat needs the primary's fsync, so the witnesses reported it dead. The standby's candidacy needed the same storage. It waited for the end of the stall, and then
sealed a primary that worked again.

**Fix.** A follower times one fsync of its own in each silence. If that takes over a quarter of the failure timeout, its duration is added to the timeout, up to three timeouts.
A follower with a working disk is not delayed, so it also goes before a stalled standby.

A witness could have discounted its own stalled fsyncs instead. That was not built, because the heartbeats of an idle shard write nothing there. The follower's periodic probe
was not reused, because it can wait for the witnesses for a second before its next fsync.

**Cost.** One fsync per follower and silence. If every follower's disk is slow, the failover from a silent primary takes one such fsync longer. An exit is not delayed.

**Tests.** `FailureDetectionTest.keepsThePrimaryThroughAStallOfEveryDisk` failed on all three seeds without the fix. On real processes, 0 of 5 stalls of 1.5 to 4 s then failed over.
A failed assertion of a cluster test now also prints the nodes' candidacies and slow heartbeats.
