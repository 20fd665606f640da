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
