# A coordinator that stepped down was elected again

**Found by** `ZooKeeperStoreTest.survivesSilentLossOfLeaderWhichThenDoesNotReply`, which failed now and then.

**How it showed.** The third site's member did not lead within 30 s. A region's loss would then have needed an election before any failover.

**Cause.** The leader dropped its followers, but noticed that only at its next tick. Until then it answered their votes as the leader, so one followed it again. The next attempt came a minute later.

**Fix.** The leader enters ZooKeeper's `LOOKING` state first, and may try three times, 6 s apart, before it waits for a minute. The last member then led in 128 of 128 starts.

With the first change alone, 2 of 44 starts missed a limit of 9 s, against 5 of 31 without it. Those ensembles ran in parallel and sometimes took each other's ports, so the figures overstate both rates.

A model, testing that fix, found a second cause. In an epoch without a transaction, only the leader has a zxid of that epoch, so there is no tie. The leader now commits one write before it steps down.

**Cost.** An unstable third site can cause three elections in about a minute instead of one.

**Test.** That test, which showed the fault only in some runs, and `ZooKeeperStoreTest.commitsInTheInterimEpochSoThatTheLastMemberTiesWithTheLeader`.
