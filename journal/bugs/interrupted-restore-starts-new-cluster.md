# After an interrupted restore, a shard started as a new one

**Found by** a model, testing backups on real processes.

**Symptom.** The `restore` of every node of a shard got SIGTERM, and the processes were started. The shard took epoch 1 without a fence or a pause, answered `not_found` for all 1,020 sampled payouts, and paid 20 that the backup had as cancelled.

**Cause.** A restore formatted the witnesses exactly as for a new cluster, and an unfinished node's directory is a valid empty disk.

**Fix.** A witness remembers that a restore formatted it, and nodes then start no new history. `status` names the remedy.

A marker file in the node's directory was the other option. It would miss a restore that fails while it verifies the backup, or that was never run on the nodes.

**Cost.** None. One restored node is still enough, because the others copy it.

**Test.** `InterruptedRestoreIT`.
