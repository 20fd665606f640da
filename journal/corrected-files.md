# Whether a cancelled run is corrected

## The problem

A corrected file that keeps its too-late rows equals next month's payroll. `pay` told them apart by a guess: a run was corrected once most of its stopped accounts had a
later payout, or after 5 days if it had stopped nothing. Models that tested it broke it in both directions, and several of those bugs came from the previous patch. Five known issues were left.

No such rule can be right. Take a run that paid A and stopped B, then a payout of another amount to B, and then a file with both. If that payout was the correction, the file is next
month's and must be paid. If it was an expense, the file is the correction and must be refused. The database is the same in both cases.

## The decision

The operator states the fact with `--corrects` or `--close-run`, and every shard stores it as a closure of the run. Without either, a row that equals a too-late wage is refused with both answers.
A closure only ever ends the question, so its loss makes `pay` ask again. It is written after the last row has committed, so that the rerun of an interrupted file is still checked. It names the correction's run, which
keeps the check on for later files of that run, and reopens the first run if the correction is cancelled.

A cancellation also lists each payout of the run in its account's row. The check gets those keys with the lookup that it already makes, so it searches a long history only if that list is [full](bugs/too-late-wage-evicted-from-account.md).

| Option | Why not |
|---|---|
| Ask at the first file that pays a stopped account | Next month would never be asked. But it refuses the clean corrected file that the manual of 0.4.0 prescribes, and every expense before it. |
| Infer the correction if the file repeats a later payout of every stopped account | A second week's equal wages, sent before the first week's cancellation, satisfy it. |
| Let `--allow-repeated-wages` close the run | An expense with an equal amount, or February before January's correction, would end the check. |
| Close the run for any file with exactly the stopped accounts | An advance to the unpaid workers is such a file. Their amounts must be equal too. |
| Store the closure on the manifest's shard | That shard's outage would stop the equal wages of all others. |
| List all open runs, and compare the file with each | A run of a million rows that nobody closes would slow every later `pay`. |

One closure needs no statement: a new run with exactly the stopped wages. Every row of the first file is then paid, and another such file is [a paid file under another ID](bugs/corrected-file-repeats-too-late-rows.md).

## Cost

- A run that is never corrected, or whose correction changed an amount and had no `--corrects`, causes one refusal of the next file with an equal wage. That includes a run that stopped nothing, which used to expire after 5 days.
- A run's first cancellation writes each of its keys to the log, and to an account's row, which keeps 16. For 200,000 paid rows on two shards, at a load average above 100, the command took 13.0 s, and its repetition, which writes none, 8.4 s.
- A new log record, an endpoint and two options. The guess's code is gone, but the total is about 250 lines larger.

## Limits

A further corrected file without `--corrects`, under another ID and after the closure, equals next month's wages and is paid.
With `--corrects`, it is compared with [the corrections that have closed the run](bugs/two-corrections-pay-stopped-wage.md).

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Cancellations and corrections

A run's cancellation goes to every shard. The home shard acknowledges it once it has indexed the run's rows by destination, and by account and split.
Each later admission also carries the cancellation, so a shard that missed it still stops the run's new payouts.

For each row of a corrected file, the home shard finds the cancelled row with that account and split. It asks the account's shard whether that wage may be replaced, and
the admission then sets `replaces`. That shard permits one replacement, so two corrections cannot both pay. If the cancelled row has no payout, the correction replaces nothing, and the home shard makes any other correction of that wage a finding.

### Cancelling

`cancel KEY...`, or `POST /v1/payouts/{key}/cancel`, stops a payout that has not yet been handed to a gateway. After that it is too
late, and the reply is 409. The key stays used. A payout that was cancelled on request is not owed. If the worker is paid in another way, write it off too.

Cancelling a run also stops every payout that is submitted to it later, and any whose batch turns out to be unsent. It is
permanent, so pay a corrected file under a new ID. `pay-run cancel` sorts the rows into groups, which the CSV file of `pay-run export` has in `cancellation_group`. A cancelled payout has that field in the API too.

| Group | Payouts | In the corrected file |
|---|---|---|
| `stopped` | Stopped unsent, or uncertain and then resolved as cancelled. The command writes the latter off, and counts both as cancelled. | Include them. They are not owed. Write off any that is paid in another way. |
| `too_late` | Paid, declined, returned, or written off by an operator | **Leave them out.** A failed one stays owed. |
| `cancelled_earlier` | Cancelled by their key, before or after the run | Decide by the reason in the column `cancellation`. |
| `undecided` | Pending or uncertain. Or cancelled and still owed, as after a recorded decline or a conflict. | Wait for, resolve, replace or write off each, and repeat the command until there is none. |
| `superseded` | Replaced, or an unneeded replacement | The rest of the chain decides. Leave out a row that is replaced in another run. |

A row of the run's files that has no payout in the run is in no group. It is unsent, or was submitted outside the run, where the cancellation does not stop it. The command counts such rows and exits with 4.
Keep them in the corrected file, whose findings name those that are paid.

No payout of a cancelled run is reissued. If one is still owed, write it off, or pay it under a new key with `replaces`, in another run or in none.
A replacement that names a cancelled run is refused, except while the lost orders are being repeated.

After the first start or a change of bank, a cancellation is confirmed only once the bank's log has been read.
After a forced failover or a restore, a shard refuses cancellations and write-offs until nothing blocks its ledger's sign-off. Until then, a
payout that looks unsent or owed may be paid. A run without a payout or an admitted file is refused as `not_found`, except with `--allow-unknown`, or
while the lost orders are being repeated.

### A corrected file

A corrected file that still has the `too_late` rows looks like next month's payroll, so only you can tell the two apart. Until a cancelled run is
**closed**, any file with one of its destinations or accounts is refused, at any amount and after any time.

| The file is | Option | Result |
|---|---|---|
| The run's correction | `--pay-run NEW --corrects ID` | Each row replaces the stopped wage with its `account_id` and `split`. The run is closed once every row is committed. |
| New wages, and no corrected file will follow | `--close-run ID` | The run is closed, and the file is then compared like any other. |
| New wages, and the corrected file is still to come | `--confirm DIGEST` | The run stays open. |

A wage has only one replacement, so two corrections cannot both pay it. A correction may change a row's amount, name and bank numbers, and inherits the run's period.
For a correction in several files, pass `--corrects` with each.

| Case | Result |
|---|---|
| A row's wage is paid, undecided, written off or already corrected | `too_late` |
| A row matches no wage of the run, as with a new worker or a rewritten account ID | `cancelled_run`. Check that the worker is unpaid, and confirm. |
| The account has several wages in the run, without a `split` | Only an equal amount matches. For another amount, put the stopped key into the column `replaces`. |
| `--corrects` names several runs that have the account | The row replaces the wage of the first. It is `too_late` unless the others are stopped too. |
| The stopped row was never submitted, and its key was also sent outside the run or under another employer | `cancelled_run`. Check that the worker is unpaid, and confirm. |
| Another correction of the wage was admitted, and not submitted | `cancelled_run`. Check that nobody has paid its key, and confirm. |
| The correction is cancelled too | Correct it in the same way, with its own ID in `--corrects`. |
| The cancellation has missed a shard | The file is refused. Repeat `pay-run cancel` first. |
| The account has a payout that was rebuilt from its receipt, and not submitted again | `cancelled_run`, because that payout may have paid the wage. Pay its file again under its own ID, which sends nothing. |

A program closes a run with `POST /v1/pay-runs/{id}/close`, and the run's `closures` list who did.
