# Admitting a payroll file on the server

## The problem

A key stops one request from being paid twice, and nothing stopped one wage from being paid under two keys. Release 0.6.1 checked that in `pay`, with about 5,800 lines
that read accounts' histories and guessed. Models that tested it paid twice under default settings: with the same file under another run ID, with a second correction, and with a file
that had each wage twice. API and SDK clients got no check at all. A file of 10 rows took 200 s if one account had 100,000 payouts.

## Where the decision is made

| Option | Result |
|---|---|
| In the client, as before | It cannot order two concurrent files, and other clients lack it. |
| On the shard that the destination hashes to | A file must then either wait for nearly every shard, or decide without one. If the missing shard has the only unchanged row, a changed row is paid twice. |
| **On one home shard for each employer** | One log orders all of an employer's files and cancellations. Its outage stops that employer's new runs, and nothing else. |

A small exhaustive model of the rules came first. It found a counterexample for each rule that was left out. Those are now the scripted tests `PayFile*Test`, each with a mutant.

## Records carry rows

The primary computes the new rows, and the record is a list of keys and values. The alternative was a record for each decision, from which every node derives the index.

| | Rows in the record | Decisions in the record |
|---|---|---|
| Reads on the four other nodes | None | Two for each row, on the apply path |
| A change of the rules | Touches no stored record | Needs the old rules frozen |
| Log bytes | A destination's row is written whole, with up to 12 claims | Only the new claim |

Only the first was built. The primary reads through its own unapplied changes, so pages follow each other without waiting for commits.

## Comparing a large file

The node's heap is 256 MiB, and a file may have millions of rows. It must be compared with itself, with earlier files and with concurrent ones.

| Option | Why not |
|---|---|
| One seal at a time | A large file would stop every other payroll for minutes. |
| Compare, then index after the admission | The file's own repetitions need a set of all its rows in memory, and other seals must wait until the index is complete. |
| Compare, and then compare again with what changed meanwhile | The second pass can be outrun in turn. |
| **Index while comparing, and let a claim count only once its file is admitted** | Chosen. The index finds the file's own repetitions, and the admission changes one row. |

Two concurrent files with a common wage then see each other's claims. The younger waits and starts again. Restarting whichever finishes second would let a stream of small files starve a large one.
The price is that a refused file and a dry run write claims too, which the next change of each row or the expiry removes.

## The index

One index for each way to collide would take five reads and writes for each row. One row for each destination takes one, but is unbounded for a garnishment agency.
So the first 12 claims are in the destination's row, and only further ones go into the five lists. One predicate decides on whatever the lookup returns.

A list keeps one claim for each of the newest 64 runs. That covers daily pay for the 35 days that claims live. A destination with more runs can lose an older run's claim, which the guarantees state.
Refusing whenever a list has overflowed was rejected, because every ordinary payroll with such a destination would need a confirmation.

## Where this differs from the first design

| Subject | Decision | Reason |
|---|---|---|
| What an admission matches | The fields that move money, and not the request hash | A payout that is rebuilt from a receipt has the bank's echo, and so another hash. |
| Manifests of earlier releases and of `registerKeys` | They stay on their shards, and are not moved | A row with a finding is looked up there, which is exact for runs of any age, and needs no migration of keys. |
| Too-late rows | The home shard asks the account's shard during the seal | The router would otherwise hold the state of a comparison. |
| Cancelling one payout | It does not go to the home shard | Nothing there would read it yet. A correction asks the account's shard, and a lost cancellation is a lost order. Holds will need it. |
| An unmatched row of a correction | Always a finding, also at an unknown destination | It may be a too-late wage with a new account ID and new bank numbers. |
| `corrects` without a run | Refused | Only a payout of a run is admitted, and the admission is what sets `replaces`. |
| A stopped wage of a closed run | It still counts as a repetition within the window or period | The home shard does not know which rows were stopped, and asking is safe. |
| `require_control_total` | Off by default, and on in the example topology | Not every payroll system reports a total. It applies to declared files, because a request's body cannot be truncated unnoticed. |

## What went wrong

The model had passed, and the first implementation still paid twice in four ways. The simulation's audit of what each worker nets found three, and a model that tested the CLI found one.

| Fault | Wrong assumption | Fix |
|---|---|---|
| No rebuild followed a restore that the cluster had detected itself. | That every loss of records starts an epoch without a seal quorum | The rebuild follows every ledger with an unknown range. |
| A repetition was sent under the ID of a cancelled run, and was then corrected. | That a cancelled run's file needs no comparison, because it sends nothing | It is compared like any other, except with its own corrections. |
| A correction's second file omitted `corrects`, after the first had closed the run. | That each file states what it is | A run's later files correct what its first did. |
| A row without a payout was corrected. A rerun then stored the stopped original, and a second correction replaced it. | That corrections need the home shard only while the original is absent | Every correction looks at the wage's other corrections. |

The last one passed my first 80 random runs, and showed in later ones. So `PayrollStressTest` now runs the clerks without faults, at about 17 times the rate.
Review found two more. A payout that has lost its body has no destination, so its rebuilt claim is indexed by its account. And the correction of a correction that was never submitted must replace the first payout.

Models that read the finished code found more, with one cause: I took an admitted row for a paid one, and never compared it again.

| Fault | Fix |
|---|---|
| A corrected run's unused keys were paid again under another run ID. | A row is known only within its own run. |
| An admitted row without a payout was paid by a confirmed second run, and then by a rerun or a salvage. | A declared rerun is compared with later files. A key that has a payout is still no finding. |
| A period that only a rerun stated did not apply to the first file's claims. | A claim without a period takes its run's. |
| A correction that 0.6.1 had paid has no `replaces`, so a second correction paid after the upgrade. | A correction asks if the run's closure was imported, if the run is older than the imported claims, or if an imported payout has the destination and is later or has no run. |
| A salvage export was checked in parts, without its lost period, and not at all without a run. | `pay` declares each of its runs as a salvaged file. |

They also found wrong refusals: of a daily run after a replacement without a run, of half a split deposit, of a joint account that two files correct, and of a weekly and a monthly run that pay one agency.
For the last, regular runs now collide at any amount only if the account or the whole period is the same.

The first limit on open requests counted queued rows. A large admission queues only one page at a time, so that bounded nothing. It now counts the requests' bytes.

### A second model's four double payments

Each trusted something that was not an exact match. None needed a confirmation.

| Steps | Wrong assumption | Rule now | Rejected |
|---|---|---|---|
| Two versions of one payroll are cancelled, and one is partly paid. The correction names both, as the refusal had advised. | The first named run with the account stands for all of them. | Every other version of the wage is looked up too, and must be stopped. The row counts as the correction of each. | Matching one row in each run, which is ambiguous once a first correction has changed the amounts |
| The keys are row numbers, `pay` is killed, and the next export has another order and other amounts. | A key that the run knows is the same row. | The finding `reassigned_key` | `changed_run`, which is ignored for a run without a declared file; `repeated_wage`, which an option waives |
| A killed correction is finished without its run, so its payouts have no `replaces`. A further correction follows. | A claim's link is its payout's link. | A file without a run inherits no link, and a rival counts as linked only if every file that has its key links it. | Asking the account's shard whether the rival has a payout, which can be stored afterward |
| After an upgrade, a second correction names the stopped keys in the column `replaces`. | An explicit link needs fewer checks than a match. | Both kinds name an original, and get the same checks. | |

## Cost

These runs used one shard, with all its processes on 4 cores of a machine whose load average was about 200. So they overstate every cost, and only their ratios carry over.
Each row had a destination of its own. The seals were run once each.

| Step | 2,000,000 rows, without read-ahead | 500,000 rows, with it |
|---|---|---|
| Upload | 29 s | 8.5 s |
| First seal | 96 s, and 134 µs of CPU a row in the cluster | 21 s, and 128 µs |
| Seal of a rerun | 28 s | 11 s |
| Seal of a repetition, with a finding in every row | Not finished after 300 s | 43 s |

Reads of RocksDB took about 40% of the primary's event loop in the first column, so other threads now read four pages ahead. On 4 saturated cores that gained only about 14%, and its main use is that a cold disk cannot block the loop.
The rerun of the second column also reads the destinations, which the comparison with later files now needs.
The repetition waited for a confirmation of the epoch before each page's lookups. Those need none, because an old answer can only keep a finding.

Payouts without a declared file cost this much of the primary's event loop, in three alternating runs. The primary was also the accounts' shard.

| Request | Without a run | With a run of its own |
|---|---|---|
| 1,000 payouts | 69, 61 and 71 µs a payout | 95, 90 and 122 µs |
| 5 payouts | 143, 136 and 197 µs | 227, 229 and 285 µs |

So on that machine a home shard could admit about 20,000 to 38,000 rows a second in large requests, and only about 11,000 in runs of five rows. Each request is one message, because routers do not
batch admissions as they do writes. That is the next thing to try. The rebuild imports cancelled runs one after another, with a round trip to every shard for each, which thousands of them would make slow.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Payroll files

A key stops the same request from being paid twice. It cannot stop the same wage under another key. So every payout of a pay run must be in
a file that the employer's **home shard** has admitted. That is the shard that the employer's name hashes to, so each shard is the home of many.
Pay runs has the rules that a user sees, and the code is in `node.payfiles`.

| Step | What happens | Code |
|---|---|---|
| Upload | The router reduces each row to a **wage claim**: key, account, split, amount, currency, `replaces`, and hashes of the destination and of the key's spelling. The home shard stores them in pages of 250. | `DeclaredFiles` |
| Comparison | Page by page, the primary looks up each row's key and destination, and adds the row's claim to both. The claim counts only while this comparison runs, or if it admits the file. | `FileSeal`, `RowCheck`, `CollisionRules` |
| Seal | One record admits or refuses the whole file. A confirmation is a digest of the rows, and of every claim that they collide with. | `SealTally` |
| Admission | Before it writes a payout of a run, the router has the home shard match it with an admitted claim. A request's unknown rows form an **implicit file** for each run, which is sealed at once. | `router.PayoutAdmission`, `RunAdmitter` |

The primary makes every decision, against the rows as its log will leave them. Its records carry whole rows, so the other nodes apply them without a read.
It handles 1,000 rows in each turn of its event loop, and takes the files in turn, while other threads read ahead. So a file of any size needs constant memory, and delays small ones little.
A router loop awaits the admission of about 4,000 rows of large requests, and as many of small ones, from each home shard. Further requests wait in the router (`router.AdmissionWindows`).

**Known rows.** An admitted row may have no payout, because its client was killed or its shard lost it. So a row is known only within its own run, and a declared rerun is still compared with the files
that were admitted after it.

**Concurrent files.** Of two files with a common wage, one sees the other's claim. The younger then waits for the older's seal, and starts again.
So do two declared files of one run. A failover ends the running comparisons, and their clients' next requests start them again.

**Lookups.** A destination's row has its first 12 claims, so an ordinary row costs two reads, and a third, for its account, once any run was cancelled. The further claims of a shared destination are in five
lists, one for each way to collide. A list keeps one claim for each of the newest 64 runs. Claims expire after 35 days, and files that were not admitted after 24 hours.
The claims by key, and the pages of the files that added to a run, are permanent.

**Other shards.** The home shard asks an account's shard only about a row that replaces a payout, or that has a finding. A key that already has a payout is no finding.
So a file of `default` that has neither and is not held is admitted while other shards are down. A held one needs the shards of its reserved keys, and another employer's declared file those of its payment claims.
The sending of stored payouts never needs the home shard, and neither does a payout of `default` without a run.

### The rebuild

After a restore or a forced failover, the home shard may have lost files whose payouts exist. After an upgrade it has none. It then admits no new row, with the blocker
`file_rebuild_pending`, until it has read from every shard:

- the payouts of runs from the last 35 days, and other payouts from the last `duplicate_window_ms`;
- the cancelled runs, with their closures and all their payouts;
- the IDs of older runs.

A shard answers only once it has recovered its own payouts from the bank's log. It first commits a fence against the admissions of earlier epochs, so that no delayed write
follows the scan. The rest of a rebuilt claim's file may be lost, so within the window that claim collides at any amount. A payout without a body is indexed by its account.
The code is in `HomeRebuild`, `WageImport` and `WageServer`.
