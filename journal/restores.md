# Restores, declared and undeclared

## Problem

A cold copy of all data directories of release 0.3.0, put back and started, paid 1,500 of 1,500 payouts again, 500 of them without any request.
The docs only said not to do that, and there was no other way to take a backup.

## Detection

Old disks are consistent with each other, so nothing in them shows their age. The trigger is therefore the seal: with two readmitted witnesses it is a proof, and with
fewer it is an assumption. The assumption is in the epoch start, because the first primary readmits the witnesses, and its successor would see nothing unusual.

| Question | Options | Choice |
|---|---|---|
| What waits for the check? | Everything, or only sending | Sending, cancellations and "not found". A power cut with the bank down should not refuse payrolls. A client can then give a lost key to another account before the detection. Waiting for all shards would close that, but one dead shard would stop all payments after every power cut. Release 0.5.0 [refuses the writes too](bugs/lost-key-given-to-another-account.md). |
| How does the restore epoch start? | As a forced failover, or with an ordinary seal | An ordinary seal. A forced epoch voids the witnesses, so a crash in the middle would need a second operator action. |
| Which epoch? | A fixed jump, or the Unix time in seconds | The time. Two restores of one backup would jump to the same epoch. |
| When does it jump? | At every assumed seal, or after the disproof | After the disproof, so a power cut keeps small epochs. The epochs in between may repeat those of the lost history, so all their tokens count as lost. |

The stricter token rule at first also decided whether a follower had diverged. All four followers would have archived their data at once. Replication now has its own test of a position.

A follower that kept its disk was at first recognized only by a position beyond the new log's end. The new history reuses the epoch, so a few writes hid the restore, and the follower then
continued its own log with the other history's records. Fetches and reports now carry a hash of the applied epoch starts, whose timestamps differ between the histories.

A power cut during a restore started a second restore in the random simulation: the first one's expected unknown receipts disproved the new assumption. An unfinished forced ledger now suspends the detection.

Reviews by other models found four more ways to pay twice, each now a test:

- The check skipped a provider that was not in force and had been read before, so that a closed bank account could not block it. The lost history can have put that provider into force. Every named provider is read now.
- A new provider got batches before its log was read.
- A replacement that was accepted before the detection was sent beside the lost one.
- A lost original was not linked to its reconstructed replacement, so it could be replaced again.

Of 2,000 random restores, 194 failed at first. The causes that were traced were in the harness: cancellations of the lost history still counted, its packets and disks were
injected into the restored one, and the operator confirmed only one of two restore ledgers.

## Backups

| Option | Why not, or why |
|---|---|
| RocksDB checkpoints on each follower's machine | Cheapest, but an operator must collect 40 directories, and they depend on RocksDB's format. |
| The export API | It masks account numbers, lacks claims and batches, and loads the primaries. |
| **A follower's snapshot, streamed through a router** | One command, with the code that already fills an empty follower. The router's loop copies every byte, so pages are small and paced. |

A consistent cut across shards is unnecessary, because a restore rebuilds the claims from all shards and reads the bank's log from each shard's own cursor.
No role could read a whole account number before, so backups got a role of their own instead of widening the operator's.

A restored node starts a new history by itself only if all three witnesses are empty. Restored into a running cluster by mistake, it counts as foreign.

## The cost of a backup

A backup should slow acknowledgements by under 10%. The first measurement started a new generator for each window, on a cluster that was still warming up. Its p99 went from
112, 69 and 39 ms to 244, 108 and 54 ms. `bench overhead` now alternates the windows under one load. Each row is one run of `benchmarks/backup-cost --warm-up 45`, with
its three pairs in ms, without and with a backup. The rows ran on different machines of one type.

| Version | p50 | p99 | Duration | vCPU time spent waiting for the host |
|---|---|---|---|---|
| Pages of 256 KiB, 20 MiB/s (b3a3639) | 34.8/34.6, 33.5/33.8, 33.0/34.0 | 48.4/53.8, 39.4/45.8, 38.4/48.1 | 33 to 34 s | 146 s |
| Pages of 32 KiB, 3 ms apart, 10 MiB/s, with the fix below | 32.5/41.0, 40.2/32.8, 32.1/32.5 | 38.1/80.9, 55.6/50.7, 36.6/37.6 | 65 to 69 s | 202 s |
| The same pages, at 8c62386 | 40.2/41.2, 40.2/41.0, 40.2/40.2 | 51.2/51.7, 49.7/50.4, 50.9/49.9 | 62 to 66 s | 2.4 s |

The third run had a quiet host, and meets the goal in each pair. Its p99.9 was 56.6/65.5, 52.0/59.9 and 53.8/65.3. Its baseline is about 8 ms slower than the earlier ones, which makes the ratio easier to meet.

In the second run's last pair, the rise of p99 fell from 25% to 3%, while p99.9 still went from 40 to 86 ms. One pair does not prove a gain. The second run's slow period includes a
baseline, which points to the host, but the host's load was recorded only for the whole run.

Small pages shorten each task of the router's loop, and cost more in all. For 101 MB on a busy machine, the loop used 2.1, 0.39 and 0.42 CPU seconds in three successive
backups with large pages, and 1.8, 1.08 and 1.06 with small ones. That is about 1 ms against 0.3 ms for a page, once warm. The effects of the command's own CPU time
and of its fsync on the cluster's disk were not isolated.

**Failure: no shard's stream could last over 60 s.** The lower rate exposed it. The router closed the connection when the buffer reservation timed out, because no page renewed it.
The command then did not retry, because it caught `IOException`, and the SDK throws an unchecked exception. After the fix (67ba0b0), a backup of 80 s at `--max-rate 1`
finished, and so did one whose follower was killed. Both were run by hand, and no automated test covers them.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Power cuts and restores

When all witnesses have restarted, their disks look the same after a power cut as after a restore from old copies. Only the bank
knows whether more was sent. So a seal with fewer than two readmitted witnesses writes an **assumption** into its epoch start, as does a new cluster. The assumption is that the disks are current. It blocks the sign-off until a primary has read the bank's log to its end. Except in a new cluster, that read must begin after the bank's lag bound.

If a receipt shows that the disks are old, the primary starts a restore epoch, whose ledger has the steps of a forced
failover. A restore from a backup starts such an epoch directly. A backup is one follower's snapshot of each shard.

### Repeating the lost operator actions

**Repeat the lost orders in their original order, and resume.** Your resume states that you have repeated them. Then take a new backup.
If you do not know the order, repeat them all until a round changes nothing.

| After the recovery point, someone | Now |
|---|---|
| Cancelled a payout | Cancel it again. If it is `uncertain`, the cancellation is recorded and gets the outcome `unknown`: the payout is not sent, and a resolution as `cancelled` completes the cancellation. If its replacement was paid, it is `uncertain` and names that in `replaced_by`, so resolve it as cancelled. |
| Cancelled a pay run | Cancel it again. Until the resume, the ID of a run that was lost entirely is accepted, and so is a mistyped one. Afterwards that needs `--allow-unknown`. The command exits with 4 while its counts may omit paid rows: pay the run's file again under its ID, which sends nothing. |
| Wrote a payout off | Write it off again, which also stops an unsent replacement. If it is `pending`, cancel it first. |
| Resolved a payout that has no receipt | Resolve it again, **or it is sent again**. Until the resume, a `pending` payout can be resolved too, and so can one that the repeated cancellation of its run has `stopped`, also with the earlier export. An `uncertain` one may need a new export. |
| Reissued a payout, or paid a file with `replaces` or `--corrects` | Repeat that. It is refused until its original is cancelled again, and it must exist before its own cancellation or write-off. The reissue of a rebuilt replacement is refused, also after the resume, until the file with that replacement is paid again. If its original's run is already cancelled, `reissue` is refused unless the bank has paid a correction of that reissue, and `pay` needs `--pay-run`: that run if the cancellation had stopped the replacement, or another one to pay it. |
| Declared another system only by command, or accepted its receipts | Declare it again. Unless the bank echoes origin tags, its payments since the backup were rebuilt as payouts, so write off those that are owed. |
| Loaded, amended or approved a held run, or changed an employer's threshold | Repeat the threshold first, and then the files. Every held run needs a new approval: `pay-run held --awaiting-approval` lists them. |
| Paused a shard | Leave that shard out of the resume. |
