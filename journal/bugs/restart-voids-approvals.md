# A restart that lost nothing voided a home shard's approvals

**Found by** two models, testing holds and histories.

**Symptom.** A reissue was returned, and replaced without a run. After a restart, the scheduled runs of other employers awaited an approval, and 0 of 8 rows were paid.

**Cause.** After a restart, the home shard looks for payouts of runs that no file lists. It excused a replacement only if the original was in a file, which a reissue is not.

**Fix.** The account's shard, which gave the payout its run, says whether it replaces a payout of that run. If the first payout of the chain is from a lost file, that one is found itself.

**Rejected.** A flag in the evidence, which stored payouts would lack.

**Cost.** A scan reads the original of each replacement.

**Tests.** `PayableFileTest.keepsScheduledRunsAcrossARestartThatFollowsAReplacedReissue`.
