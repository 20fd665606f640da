# One shard's rollback is evidence for the others

## Problem

Each shard decided alone whether its disks were old. The bank's log shows a rollback only to the shards of a lost payout's key and account. A lost
cancellation leaves no receipt, so the other shards took the rollback for a power cut, and [paid a cancelled run](bugs/rollback-detected-by-one-shard.md).

## Options

These were compared by reasoning. The constraints: an ordinary failover gets no new wait, and a power cut ends without an operator.

| Option | Verdict |
|---|---|
| The manual says to pause the other shards | They send as soon as the lag bound has passed, before anybody has read `status`. |
| The detecting shard tells the others | A shard with a shorter read of the bank's log has signed off by then. |
| A shard with the assumption waits for every other shard's check, without a timeout | One witness that does not boot after a power cut leaves its shard to an operator, and would stop all shards. |
| The same, but a shard that is silent for 60 s is skipped | Chosen. The 60 s overlap the lag bound, which is 5 minutes by default. A shard that answers is awaited without a timeout. |
| Only the shards of one witness group | Snapshots are taken of machines, and groups need not share any. |

A shard answers "checked" when its own evidence is complete, and not when it has signed off, so no two shards wait for each other. A shard under a forced ledger detects
nothing, and answers "checked" too. A seal with two readmitted witnesses has no assumption, and sends no message.

A skipped shard may still detect the rollback later. The home shard releases no held run until all shards have answered its search for lost files, which has no
timeout. So that answer carries the rollback too, and voids the approvals. A payout that was already pending on the disks is not covered then.

## Which rollback counts

A shard remembers its rollback for ever, and a power cut a month later must not start a restore.

| Option | Verdict |
|---|---|
| Only while the other shard's restore is unfinished | A slow shard can miss it. And a shard that an operator leaves out of the resume would turn the next power cut into a restore. |
| Only if this shard's disks have no record after that restore began | Chosen. The restore's rebuild of claims leaves a fence in every shard's log, so even an idle shard has one. |

## Cost

One small message to each other shard twice a second, while the assumption is open. A shard that restarts with its witnesses at the moment of another shard's
own rollback needs an operator, although its disks are current. A shard of release 0.7.0 reports no rollback, and is not awaited.
