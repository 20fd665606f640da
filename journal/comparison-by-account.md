# Comparing every wage with every other

## The problem

Models that tested 0.7.0 paid a wage twice in eleven ways that the comparison should have refused. Each used an exemption: the index knew only destinations, a replacement was exempt from its whole run,
a rerun from its own run, a reissue from everything, and a file without a period from whatever was changed or older than 96 hours. Three were regressions, whose tests had been deleted with the client's checks.

The opposite failure is as real. A payroll that always needs `--confirm` teaches its clerk to confirm everything. So the rules must pass weekly and monthly pay, split deposits, joint accounts, garnishments, bonuses and late workers,
once periods are stated. `RepeatedWageTest.paysOrdinaryPayrollsWithPeriodsWithoutAFinding` has all of them.

## The index

| Option | Result |
|---|---|
| Read the account's payouts from its shard | 0.6.1 did. A file of 10 rows took 200 s beside an account with 100,000 payouts. |
| One more list for each destination and account | It finds changed wages at a shared destination, but not new bank numbers. |
| Reuse the rows that list cancelled runs by account | A primary of 0.7.0 takes their claims for ones with the same destination, during the upgrade and after a rollback. |
| **A row for each account, built like that of a destination** | Chosen. It has 12 claims, and then five short lists. Its key is the ID's normal form, so `00417` meets `417`. |

I first gave an account 40 inline claims, to spare daily pay the lists. Each claim that is read needs its file's row, so every busy account would have cost 40 reads. That was not built.
In the lists for any amount, all undeclared requests without a period are one group. Otherwise a hot account would displace its declared runs, and rewrite 64 claims for each payout.

The claims of 0.7.0 stay where they are, and are found by destination at once. `AccountIndexBackfill` adds their accounts while seals go on, so for a short time after the upgrade only the destination finds them.
Waiting for it would have stopped files during a rolling upgrade. Each new primary repeats it for the recent files, until one has started after the finalization.

## Which wages a replacement is compared with

It must meet a repayment that was added to its run, and not the other half of its joint account, although both may have its destination, `split` and amount. What tells them apart is that the original's file already had the second.
So a claim names the file that first admitted its wage, and two claims with the same such file are compared as rows of one file.

A replacement also belongs to its original's run and period. With only the period of its own file, a January wage that February's file carried was never compared with a repayment for January.

## An added row under another account

A late row pays a destination of the run, with another account and amount. It is either a worker whose ID was rewritten, or a new worker with a joint account or a garnishment.

| Option | Result |
|---|---|
| Always a finding | Every late worker with a garnishment needs a confirmation. |
| Never | 0.6.1 refused this row, and 0.7.0 paid it twice. |
| Compare the IDs' spellings, as 0.6.1 did | It took 300 lines for dates and encodings, and misses an ID that was simply reassigned. |
| **A finding, unless something shows another worker** | Chosen. That is another holder's name, a destination that already has two accounts of that holder, or an earlier row that is not its account's largest. |

A late worker whose joint account has the same holder's name still needs a confirmation. A repeated worker passes if the ID, the amount and the name have all changed.

## What I got wrong

- I dropped `repeated_wage` where the row also had `cancelled_run` for the same run, to shorten the output. A dry run with `--close-run` waives the latter, so it would have passed a file that the real run refuses.
- I dated files by the witnesses' time alone. It is as old as their last reply, so a run was listed before its own submission. The primary's clock now counts while it is within a minute of theirs.
- A whole file that is sent again with added rows proves that those are further wages, as 0.6.1 assumed. But a corrected row can be added in the same way, so the stricter rule applies to it too.

A model then tested the new rules on real processes, and paid twice in these ways. My random test had missed them, because all its runs had a period, and it returned only the newest payment of a wage.

| Steps | Wrong assumption | Rule now |
|---|---|---|
| A returned wage is repaid in a run without a period, and then reissued. Or a killed file is rerun after such a run. | The row is always the later wage, so only its own lack of a period counts. | A later claim also collides if it had a finding about the row's original. |
| Two copies of a wage both fail, and the older is replaced first. | That replacement is as old as its wage, so the younger copy has seen it. | Only a claim that itself precedes the original is exempt. |
| A cancelled run had a wrong period, or carried another run's replacement. | The chain's first run is the wage's, and a matched correction needs none. | It is the chain's first run that is not cancelled, also for a match. |
| A waived wage is repaid, and then reissued. | The waiver covers later files. | Both wages' files must have it. |
| Accounts are renumbered, and a worker is added under the old one. | Two accounts in any files make a destination shared. | They must be in one file. |
| One file has `00417` and `417`. | Within a file, the exact ID suffices. | The normal form counts there too. |

It also found a wrong refusal: the reissue of a file without a run had lost that file's period. Each case is now in `RepeatedWageTest`.

## Cost

A row costs one more read and one more write. These are dry runs on one shard, whose processes shared four cores with other work at a load average of about 200. The two versions ran once each, and not alternately, so a difference of 20% means nothing.
They predate the table above. No file of 1.5 million rows was measured, and no account with a long history.

| Rows | The primary's CPU time in 0.7.0 | Now |
|---|---|---|
| 10, the second and third of three | 0.73 and 0.70 s | 0.77 and 0.50 s |
| 100,000 | 7.6 and 7.9 s | 7.3 and 9.5 s |

The times for 10 rows include the node's background work while the client starts. A row reads at most 13 lists of bounded length for its account and destination, whatever their history.

## The test

`WageComparisonDifferentialTest` compares the findings of random files with an exhaustive comparison that is written from the manual's table, with accounts and destinations that overflow into the lists.
Its second part returns wages and repeats them in every way, and counts what each worker nets. All three seeds of each part failed on the old rules.
