# Commits slower than the send deadline sent nothing

**Found by** a model, reading the gateway, and then in the simulation with every witness 1 s away.

**How it showed.** Payouts were acknowledged, and none reached the bank. A failover did not help.

**Cause.** The send deadline counts from the pull, so it includes the batch's commit. Each batch arrived late, and was abandoned.

**Fix.** After three successive batches whose commit took three quarters of the deadline, the gateway adds twice that time to the shard's deadline, up to 16 times the setting.
One prompt commit, or a new epoch, ends that. It changes no safety rule: a batch already records its own deadline, for which a promotion waits.
Batches that one pause of the primary delays count as one, so a pause lengthens no failover.

**Cost.** While commits are that slow, a promotion waits longer for a silent gateway.

**Test.** `SlowCommitTest`.
