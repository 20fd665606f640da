# Pay runs, manifests and the change feed

## The manifest

A spreadsheet turned the account `00417` into `417`, and a second run of the file paid that worker again. The check must name the new
rows, accept a subset, handle 2 million rows, and survive two concurrent files and a crash. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| One digest of the keys | Constant size, and a compare-and-set settles a race. But after a crash it cannot tell an unsent row from a rewritten one, so it would name both, and the operator would pass `--add-rows`. |
| All keys on the run's own shard | One shard takes every key of a large run. |
| Claim the keys in advance | No new table. But a claim binds a key to an account for good, also if the file is then corrected. |
| The digest on the run's own shard, and each key on its claim shard | Chosen. The digest is committed first, so an interrupted upload is recognized and completed. |

Runs of release 0.3.0 have no manifest, and a restore can lose one. Looking up the file's keys is not enough, because every ID may be rewritten, as
in a file of one row. Derived keys begin with the run's ID, and claims are sorted by key, so the shards count that prefix. Refusing every such
run would stop the ordinary re-run after a restore. The exact rule is that a rewritten row that was paid leaves a used key which the file lacks. So
a file that has every used key is accepted.

This conflicts with paying while a shard is down, since that shard may have the only evidence. A cluster that was never upgraded, restored or
forced has lost no manifest, and goes on. Any other waits.

The server does not check submissions against the manifest. A key's claim and its payout are on different shards, and a client that
adds payouts to a run one at a time has no file.

## Sums and lists

Each shard has one row for each run, with its totals, so a sum is one request to each primary. A list needs an index. The run's first and last
positions would be free, but a replacement three days later makes that range the whole log. So a run has pages of 128 keys. The last page is
inside the run's row, and a small run costs one row on each shard.

## Cancelling a run

One record sets the run's flag, which the admission to a batch, the release from one, and every new payout check. That record alone is the
safety rule. Showing a pending row as cancelled because of the flag would let a lagging follower answer `pending` to a newer token, so a sweep
then changes the rows, 1,000 to a record. One record for all would stop the event loop. No new primary resumes a sweep: the client has no
acknowledgement and repeats the request, and a batch cancels whatever is left.

An unknown ID gets 404, although cancelling a run before its first payout would be useful. A mistyped ID would otherwise report a stopped run.

## The change feed

| Option | Verdict |
|---|---|
| Read the log | It is trimmed, and its records do not have the resulting state. |
| One index row for each payout, moved at each change | A write and a tombstone for each payout |
| A counter as the cursor | Nodes that converted their state at different positions would count differently. |
| Pages of keys under (position, number in the record), merged with the existing index of creations | Chosen. A settlement costs 1/128 of a row. A reader skips an entry that the payout's row has superseded. |

I assumed that after a forced failover a cursor only had to return to where the logs diverge. The simulation reported `change-missed` in 2 of 200
seeds. The reader had seen a replacement that the failover lost, and no record said that the original was owed again. A discarded cursor now
returns to the oldest payout that is owed.

That was not enough: 2 of 20,000 seeds never showed a payout at all. The reader had skipped its creation because a later change superseded
it, and the failover lost that change, although the cursor itself was still valid. So every cursor from before a forced failover goes back, and
only a change of an owed payout supersedes entries.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Pay runs and later changes

| Feature | Mechanism | Code |
|---|---|---|
| Cancellation | It is a log record. Whichever comes first in the log, the cancellation or the batch, takes effect. | `admin`, `state` |
| Pay run | Each shard keeps one row with the run's totals, and a router adds them up. Cancelling the run sets a flag in that row, which every new batch and payout checks. | `state.payrun.PayRunTable` |
| Manifest | For the SDK's `registerKeys`, one shard commits a digest of a run's keys. Each key is then stored on the shard that it hashes to. | `state.payrun.ManifestTable` |
| Change feed | Each shard indexes its payouts by the positions of their changes. The index is in the state, so trimming expires no cursor. | `state.store.ChangeIndex` |

### Pay runs

`pay --pay-run ID` sets `pay_run_id`, and so can any request to the API. A key's first submission decides its run, and records the
credential's name as `submitted_by`. A replay with another run is accepted, and changes nothing.

| Command | `/v1/pay-runs/{id}` | Result |
|---|---|---|
| `pay-run find [TEXT]` | `GET /v1/pay-runs` | The runs whose ID contains the text, or all runs |
| `pay-run list [--since T] [--before T]` | `GET /v1/pay-runs?pay_time_since=` | The runs by pay time, by default from the start of today in UTC. Runs from more than 35 days before an upgrade to 0.7.0 or a rebuild may have none. |
| `pay-run show ID` | `GET` | Counts and amounts by state, and what is still owed. The command exits with 4 unless the run is fully paid. |
| `pay-run list\|export ID [--owed \| --state S]` | `GET /payouts` | The run's payouts |
| `pay-run cancel ID` | `POST /cancel` | Stops the run |

Runs take turns at the bank, and a new one goes first. So a run of up to 100 rows on each shard overtakes a backlog within about a second, unless newer runs alone exceed the bank's rate.

A payout is **owed** while it is pending or uncertain. One that the bank declined or returned, or that an operator resolved as
cancelled, stays owed until it is replaced or written off, also beside a conflicting receipt. A run is **settled** when nothing is pending or uncertain. It is **fully
paid** when every row of its files is paid, itself or through a replacement in the run. That covers only the rows that the files had, so the run also says
whether they had a control total: `control_total` is `verified` or `none`.

A sum needs every shard. Otherwise the reply is a 503 that names the missing ones, or with `allow_partial=true` a partial sum that is never fully paid.

A payout from release 0.3.0 is in no run, and neither is one that a restore or a forced failover rebuilt from the bank's receipt. It joins
a run when it is submitted again with that run, or when the run is cancelled and has derived its key. So pay the run's file again before you rely on its totals. Until then, a run that may be affected has `may_omit_payouts`, and is not fully paid.
Without origin tags, a receipt does not name its run. So every run, also a later one, has the flag until all rebuilt payouts, except reissues, are submitted again. Its `fully_paid` then covers only the files that it knows.
