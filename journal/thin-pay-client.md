# `pay` only reads and uploads

The server's rules are in [pay-files.md](pay-files.md). This entry supersedes the client's checks in [corrected-files.md](corrected-files.md) and [input-rules.md](input-rules.md).

## The problem

`pay` decided by itself whether a row repeated a wage. It read each account's last payouts, guessed other spellings of the account ID, compared holders' names word by word, and waited 15 s to see whether another `pay` was alive.
That was about 2,800 lines, and 16 known issues came from them: 11 double payments, and 5 refusals or delays of correct rows. A client cannot order itself against another client, it sees no file that is not submitted yet,
and the SDK and HTTP users had none of it. One account with 100,000 payouts made a file of 10 rows take 200 s.

## The decision

`pay` declares the file, uploads it, seals it and submits it. It keeps no state between runs. The first three steps pay nobody, and a rerun makes a new file whose rows the server already knows,
so a kill at any step needs no recovery code. A test stops a client after each step, reruns `pay`, and then lets the first client go on.

| Question | Decision | Rejected |
|---|---|---|
| A file without `--pay-run` | It is declared without a run, and compared like any other. | A generated run ID would change which run a key belongs to, and a rerun would have to find it again. No check would leave the most common command unprotected. |
| `--corrects` without `--pay-run` | Refused. The router finds a row's link to its stopped wage through the run. | Setting `replaces` in the client would put the matching back into it. |
| When `--close-run` closes | Before the upload. The statement is true whether or not this file is admitted. | Confirming that run's findings automatically is unsafe, because a finding names only the newest collision, and may hide an older open run. A dry run does that, since it pays nothing. |
| `--allow-repeated-wages` | It waives only `repeated_wage`. | In 0.6.1 it waived open cancelled runs. A daily job that now has the option permanently would pay every undeclared correction. |
| `--allow-similar-keys` | The client confirms by digest if every finding is `respelled_key`. | A field in the API would serve one option. The digest already makes it exact. |
| `--dry-run` | It asks the cluster if one is named, and says which it did. | Always needing a cluster would break the validation of files on a laptop. |
| `submitPayouts` | It declares a run only if its rows span several requests. Otherwise the router's implicit file is the same check in one commit. | Declaring every run adds three round trips for each employer of a batch. It is also weaker for a program that calls once for each chunk, because an implicit file's finding blocks the run's later chunks. |
| An invalid row in `submitPayouts` | It is left out of the file, and gets its own error. | Failing the run would break the documented result for each item. |

## Cost

The target was at most 1.3 times the time of 0.6.1 on one shard. Both releases ran at the same time, each with its cluster and client on 2 cores, with the outbox paused. The machine had a load average of 150 to 300.
CPU time is that of all processes. The large file ran once, so its ratio of 1.28 is within noise of the limit. The newer build also has every other change of its release.

| File | 0.6.1 | Now | CPU time before and now |
|---|---|---|---|
| 10 rows | 4.0, 4.9 and 4.9 s | 3.0, 3.9 and 4.7 s | |
| 10 rows again | 4.0, 4.5 and 5.0 s | 3.0, 3.4 and 4.3 s | |
| 2 million rows | 663 s | 846 s | 1,195 s and 1,443 s |
| 2 million rows again | 361 s | 378 s | 474 s and 486 s |

The first run uploads for about 40 s and compares for about 165 s, which is close to the 170 s of the old client's checks. The rest of the difference is in the submissions, which went from 4,100 to about 3,200 rows/s.
A rerun compares for 150 s although it knows every row, so a digest of the whole file could save that.

On four shards and 4 cores, 500,000 rows took 122 s, of which the comparison took 20 to 30 s. The five nodes of the home shard used 91 s of CPU time, and those of each other shard 45 or 46 s.
So being the home shard costs about 90 µs a row, against 360 µs for storing the payout, and it doubles that shard's work on four shards. That is one run, with cold JVMs.

A correction of 30,000 stopped rows took 39 s, against 10 s for the first file, whose outbox was paused. I suspected a scan of an account with 100,000 payouts, and a profile showed none.
A replacement needs two rounds at its shard, and parsed its original several times. Without that parsing, and on quieter cores, it took 25 s against 12 s. Two earlier runs took 87 s and 152 s while three clusters shared four cores, and the second had failovers.

## What the acceptance tests found

The old tests paid every worker at one bank account, so nearly all of them became repetitions. They were rewritten with a destination for each worker, and now assert what each worker nets.
The tests of one class share a cluster, and each has its own prefix.

- A too-late row was paid again when it was added to the correction's run with `--add-rows` and without `--corrects`, because the first run was closed by then. A run's later files now inherit `corrects`.
- I expected one of two concurrent corrections to be refused at its seal. Both can be admitted, because neither has a payout yet. The account's shard then rejects the second replacement of each wage.
- The server's normal form of a key does not undo a wrong encoding, a date's serial number or rounding to 15 digits, which the old client guessed. Such a key is refused within its run, within the window, and for a repeated period, but not otherwise.

Two reproduction scripts of earlier releases kill one of two shards, and demand that the other's rows are paid. The shard that they kill is now the home shard, without which no file is admitted, with or without a run.
That is the price of the check. Their copies kill the other shard, and keep every assertion. One passes. The other also repeated its first run's wage, and a finding needs the row's shard, so it paid nobody.
Its copy now uses another amount, and has not run since. `PayRunManifestIT` has the same case.
