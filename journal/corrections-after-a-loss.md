# Corrections after a restore or a forced failover

## The problem

A model that tested a forced failover on real processes paid three workers twice. A run, its cancellation and its correction were lost. The run was submitted and cancelled again.
`pay` then refused the repeated correction, because the run had `may_omit_payouts`. After the resume the flag was gone, and a further correction paid the wages again.

| Fault | Cause |
|---|---|
| The flag vanished. | Only a run with a payout from before the loss kept it after the resume. A run that was lost whole and submitted again has none. This was the known issue of the wholly lost run, which we had classed as a wrong total. |
| The repeated correction was refused. | Its own rows were the rebuilt payouts that kept the flag. The advised remedy could not end it. |
| Behind that refusal, the repetition got `idempotency_conflict`. | Its originals had no payouts the first time, so it had no `replaces`. Now they had, and the home shard added a link that the stored payout lacks. |

We had assumed a fault of the forced failover, because the flag stayed after a restore. The rule does not distinguish the two.

## Options

| Option | Result |
|---|---|
| Ask if a rebuilt claim without a run has the row's destination | Built first. The same steps on real processes then paid nobody twice. But claims expire after 35 days, and a correction may change the bank numbers. With either, the simulation still admitted the second correction. |
| Keep the flag on every run, and let `pay` refuse | One rebuilt payout that nobody repeats would make `--allow-missing-rows` routine for good. Programs would still have no check. |
| **Ask the account's shard about each row** | Chosen. The seal already asks it for the wage's chain, and that answer already read the account's rebuilt payouts. So it needs no further message, and has no expiry. |

A row of a correction is now a finding if its account has a payout outside the wage's chain that is known only from its receipt. A row that has a payout keeps that payout's `replaces`.
The refusal in `pay` and its option are deleted: an unmatched row was a finding already, and so was a matched key that is paid.

The flag then only informs, so it can be right. Every run has it while a rebuilt payout without an origin tag is unclaimed. That costs a note in `pay-run show`, and exit code 4 of `pay-run cancel`.

## What no rule can decide

Each row has two histories that leave equal states.

| State | One history | The other | The answer |
|---|---|---|---|
| A complete run, and a rebuilt payout without an origin tag | The payout was in a further file of the run. | It was in another run. | `may_omit_payouts`. A key's prefix proves nothing, because clients choose keys. |
| A declined payout of a cancelled run, and a later unlinked payout of its account | A lost reissue was stopped, and the later payout corrected it. | The wage was too late, and the later payout is the next wage. | The wage is owed, and `reissue` names both ways out. Ending the debt would leave the second worker unpaid without an alarm. |
| A row that release 0.4.0 stopped with its run | The sweep stopped it, and the corrected file paid it. | It was in a batch, was reported as too late, and the batch was unsent. | The upgrade opens a conflict, so `status` and `conflict list` name the row. |

We looked for a trace of the last case. The row's version is the position of the sweep or of the batch's outcome, but neither record is kept. Even the position after the cancellation can be an outcome,
because a sweep that finds nothing appends nothing. An unapplied outcome could be marked when it is applied, but a node that had applied it under 0.4.0 would then differ.
Naming only accounts without a later payout would miss every worker who got the next month's wage. So only rows that followed the cancellation are excluded, which no batch can have had.
The row does not become owed, because the advice to replace such rows has already paid 4 of 4 twice.

## Unpaid wages after a rerun

Another test left 20 of 140 wages unpaid after a forced failover, with `precondition_failed`. It paid two wages to each destination. A rebuilt wage collides at any amount, so the rerun's unsent rows were findings, and the script never answered them.
A request's new rows are refused together, so two such rows stop the other 20. The refusal names the finding, and `allow_repeated_wages` or a confirmation pays them. So the rule stays, and the restore's steps now mention it.

Exempting a rebuilt wage whose key is in the same file was considered, and not built. That key may follow the row, which needs a second pass. A shared destination's list also keeps one claim for each file, so the exemption could hide another.

## A slow small file

A `pay` of 10 rows once took 16.5 s after 100,000 payouts in 10,000 runs, on an overloaded machine. It did not reproduce. The same load, on 4 cores at a load average of 214, gave 5.8, 5.2 and 4.5 s, of which 3.1 s was the command's own CPU time.
The four requests of such a file took 0.12 to 0.22 s together, so the cluster's part does not grow with the runs.

## The rest of a lost file

Seed 4109 of the simulation paid twice. A file was admitted, a forced failover lost it, and its client then submitted the first row. The home shard sealed that row as an implicit file. Another version of the
payroll had changed this row's amount, and its unchanged rows had nothing to collide with. Rebuilt claims already collided at any amount for that reason. We had overlooked the rows that arrive after the rebuild.

A request could name its file, so that the home shard refuses rows of a lost one. That is exact, but changes the API and every client. Instead, an implicit file without a period that is sealed within an hour of
the loss collides at any amount with other runs' files since the loss. A second wage to one destination may need a confirmation for that. The rule does not cover a client that resumes after more than an hour,
a destination with so many claims that they are indexed by amount, old disks that only a later scan reveals, or the first of two losses. A reviewing model found that last case, and that a file's seal counts, not its creation.

### The four gaps of that rule

Each became a test, in which the simulation admitted both versions of the wage. So it did in two more: a primary whose clock is behind the time of the loss, and a part that inherits its run's period. All six came from comparing times at each later
collision, with a limit of one hour that nothing justified.

| Option | Result |
|---|---|
| A request names its file | Still exact only for a client that sends the name, so the server's rule would have to stay beside it. Not built. |
| No time limit | After one restore, every program without declared files would collide at any amount for good. |
| **A file records at its seal whether it follows a loss** | Chosen. The limit is `duplicate_window_ms`, because a later file would not have collided with the lost one either. |

An implicit file and another run's file now collide at any amount if the earlier of the two has that flag, unless their periods differ. A stored flag outlasts a second loss, and tells the index of a shared destination
to list the claim under "any amount". The loss may also be one that the scan of rolled-back disks found. The price: for up to twice the window after a loss, a program that declares no files needs `allow_repeated_wages`
for a second wage to one destination.

One case is left, within the residual risk of old disks. If the disks lack only files that have no payout on any shard, the home shard detects no loss.
