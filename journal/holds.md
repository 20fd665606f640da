# Holding a pay run for its date and its approval

## The problem

A processor loads Friday's payrolls on Wednesday. Release 0.6.1 sent every payout at once, and one client token could pay any amount. A run has payouts on many shards, so its release
must reach all of them, and must not be early, unapproved or against a cancellation after any failover, wrong clock or restore. At the target, 276,000 runs fall due at one instant.

## Who decides

| Option | Result |
|---|---|
| Each account's shard sends a payout at its time | An amendment or a new row must revoke an approval on every shard, and any of them may already be sending. Forty clocks must be right. |
| **The employer's home shard commits one release for each run** | Chosen. One log orders files, approvals, cancellations and the release. Its outage delays its employers' releases. |

The time is the second latest of the three witnesses' clocks, which their replies carry. A reply counts for one second, because a dead witness's last time could otherwise pair with
another's later fault. A stored clock that only advances was rejected: one wrong value would release every later run.

## How a shard learns of a release

The first design, which a small exhaustive model had checked, was a stored stream of decisions that every shard reads in order, with a committed cursor.

| | A stored stream | **Questions, with hints** |
|---|---|---|
| What a shard stores | Every decision of every home shard, also for absent payouts: 11 million rows a payday in the cluster | One row for each hold that has a held payout there |
| A payout that arrives after the release | Finds the stored decision | Makes its shard ask again |
| After a loss of records on either side | Cursors must be rewound, and decisions discarded | Nothing special. A new primary asks about every hold. |
| A failover | No extra work | One question for each open hold, in the background, 2,000 a message |

Only the second was built. The answer to a question is the run's committed state, so it cannot be out of order. The stream only says which holds are worth asking about, so it lives in memory, and its loss costs one scan.
It has two parts, so that a run that somebody has just approved does not wait behind a payday's hints.

A hold's ID is a counter from a random start, and not a version number, which a restore would repeat.

## A release rewrites no row

A held payout has the hold's ID in its evidence, and is in an index of its own. The run's row has, for each hold, the commit position up to which it is released. A release record lists up to 1,000 keys. Applying it moves index entries
and raises that position. It still reads each row, to check the hold's ID and to tell the outbox.

A new send status in the lifecycle was the obvious alternative. It would have written every row once more, and made each a row with rare fields, which take the slow path. The price of the chosen design is that `hold_reason` ends without a new version.

## Where this differs from the first design

| Subject | Decision | Reason |
|---|---|---|
| A release that survives a loss of records | It stays valid. Only open holds need a new approval. | It was timely, approved and uncancelled when it was made. Discarding it would stop half-paid runs in the middle of a payday. The later cancellation of a released run is a lost order, as for any run. |
| Cancelling one held payout | It does not go to the home shard | It would make that shard necessary for every cancellation. So the review still lists the row, and the cancellation is an order to repeat after a loss. |
| A payout without a run, above a threshold | Refused, whatever its amount | A generated run would be a second way to name and count wages. |
| A threshold for `default` | Every shard stores whether there is one | Its payouts without a run bypass the home shard. See [below](#the-rules-that-default-could-evade). |
| An amendment | Its verdict lists the amended keys, and the release record cancels them | There is no stream to order the two. That list is in the hold's row, hence the limit of 1,000. |
| The date in a request | Stored as canonical text, and resolved once by the home shard | A later change of the time zone or the calendar must move neither a held run nor the request hash. |
| A date more than 24 hours ago | Refused | A mistyped year would otherwise pay at once. |
| The bank's lead time | A setting, whose default follows from the adapter | It depends on the bank's contract too. A moved pay date travels in the hold, and is appended to the adapter's copy of the request. Overwriting `pay_date` there failed the simulation's check that a sent body has the committed hash. |

## Holes that the first design had

Reading the existing code against the design showed four ways to get money out, which are now tests with mutants.

- A replacement without a run joins its original's run without an admission. So cancelling a held payout and reissuing it would have sent it at once.
- A declared rerun copies the claims of known rows into its own file, which has no new row and so no hold. The copies now carry the original's hold.
- A row without a date matched an admitted row with one, because the match covered only what moves money.
- After a loss, the rebuild turned held payouts into an ordinary admitted file. Rebuilt files now keep the hold. One that is older than the rebuild's 35 days is found when a shard asks about it.

## The calendar

Strata has the Federal Reserve's calendar, and knows that a holiday on a Saturday closes no Friday. Its source shows one exception: it moves Juneteenth to the Friday, so it closes 18 June 2027, when the Federal Reserve is open. That errs
toward a refusal, and the manual names it. Its first use reads a file and loads many classes, so the home shard resolves a date on another thread. I had taken its IDs for the names of its constants, but two are `Sat/Sun` and `NoHolidays`.

## A false alarm of the audit

The simulation reported an amended payout as sent. The amendment's file had overtaken its original's file during a failover, so it amended nothing, and its client was refused. The audit had inferred
the amendment from the two files' common hold. It now also requires that the original came first, or that the amendment's payout was stored.

## Measurements

`bench payday` ran one shard and all its other processes on 4 cores of a machine whose load average was about 100, so these rates are lower bounds.

| Load | Result |
|---|---|
| 100,000 payouts in 1,664 runs, and the primary killed during the release, with a failure timeout of 3 s | First receipt after 1.3 s, half after 9.3 s, the last after 24.2 s: 4,129 a second. The gap had 12,832 records. Everyone was paid once, and nobody early. |
| 276,000 runs of one payout, due at one instant on one home shard | Loading took 293 s. First receipt after 2.1 s, half after 92 s, the last after 177 s: 1,557 a second. Slow commits caused two switchovers during the release. Everyone was paid once, and nobody early. |

On a separate machine, beside one other benchmark, a single run of 300,000 payouts in 4,850 runs on 3 shards reached 10,544 a second for each shard, including a failover with a gap of 7,688. The first receipt came after 1.1 s, and the last after 9.5 s.

One shard then ran on 4 cores of a shared machine with a load average of 100 to 220, without latency between the sites. It held 400,000 payouts in 40,000 runs. The cases followed each other, and did not alternate.

| Case | Result |
|---|---|
| From the kill of an idle primary to the receipt of a new payout, with no other payout | 0.77, 0.54 and 0.57 s |
| The same with all of them held | 0.50, 0.33 and 0.32 s |
| The same with all of them paid | 0.36, 0.48 and 0.53 s |
| The first 100 of the day's runs | 0.24, 0.09 and 0.08 s |
| A run of 3 rows behind 300,000 released payouts, until it reads as paid, with 4 bank requests a second | 1.0, 1.1, 1.3, 1.5, 2.7 and 6.2 s |
| The same while the release was still moving payouts | 17.4, 21.9 and 8.3 s |

So holding does not slow a failover at this size. Millions of held payouts are not measured. **The urgent runs missed their 2 s.** The processes lacked CPU time: heartbeats took up to 2.3 s, and the primary role moved several times.
A repetition with 100,000 payouts, at a load average above 330, gave 39.6 s during the release and 0.9 to 8.6 s after it. I blamed the machine, and the release, which is not paced.
But the simulation, where CPU time is free, showed a delay of over 30 s too. The urgent run entered a batch within 1.8 s. That batch returned to the outbox, and the run was then not sent among the next thousands of payouts.
So it was a bug in the order of returned payouts, [since fixed](fair-outbox.md#options). Whether it also caused the real delays is not shown, although the bank's rate limit had just been lowered there.

## Used keys

Tests by a model found two more holes. A rerun of a killed client under another run's ID paid the held keys at once, because a row with the same key was exempt from the comparison. It is now a finding while the key has no payout.
An amendment with a used key was refused, but still cancelled its original. It now amends nothing if an admitted file has that key. The home shard does not know the keys of `default`'s payouts without a run, so those need other shards.
An amendment of a row without a payout had the same effect, so it now amends nothing either.

**An amendment's key.** The account's shard knows a used key of its own account. For another account's, the seal first only read the key's claim, so that account could still take the key after the admission.
The seal now makes the claim, and the payment claim too, between its verdict and the admission. A conflict refuses the file. A dry run never gets there, so it binds no key, and does not see that conflict.

**A held row's key.** A payout without a run never reaches the home shard, so the account's shard must know the row.

| Option | Result |
|---|---|
| Every payout of `default` asks the home shard | A round trip and a second shard for each payout of every cluster |
| The row gets a payment claim | That covers the amount, so the key with another amount would pass. Every payout of `default` would then read the claims. |
| **The seal reserves the key for its account** | Chosen. It uses the payment claims' step and table. Only a payout without a run reads a reservation, and only on a shard that has one. |

Each dated row costs one small row on its account's shard, which is never deleted, and the seal takes one round trip for 4,000 rows. Neither is measured.
Implicit files at first reserved nothing, because one unavailable shard then refuses all of a request's rows. But a failed write left the row admitted and its key free. A held row is not urgent, so they now reserve too.

Only `default` needs reservations. A model's test paid another employer's held keys a day early, because I had assumed that its payouts without a run reach the home shard. They did, but without their keys. The admission now has them, and reads the manifest if the employer has ever had a hold.

## The rules that `default` could evade

Its payouts without a run must not depend on the home shard, so the accounts' shards store the reserved keys, and whether it has a threshold.

| How a shard learns of the threshold | Result |
|---|---|
| A cluster setting | The operator must change two things, and forgetting one pays unapproved. |
| The home shard sends the value with its version | A delayed message must not undo a later one, and both versions and epochs repeat after a restore. |
| **The home shard sends a hint, and the shard asks** | Chosen, as for releases. The update is answered once every shard has asked. Each new home primary sends the hints again. |

After a data loss, a shard asks for the threshold and for all held rows of `default` before it takes a new payout. That is one request for each held run, 100 at a time, and is not measured.

## A threshold after a restore

A model restored a backup, and paid the threshold a second time within minutes. The total was only in the lost records. Holding every file for 24 hours after a loss would have been exact too, but would ask 500,000 employers for an approval.
The rebuild now adds each payout that it finds to the hour of its creation. It cannot tell which were approved, so those count too.

## Rows that cannot become payouts

A rerun with one edited amount was admitted, because the earlier row might have had no payout. Its write was then refused, but the review listed the key twice, and the approver signed a total that was never paid.

| Option | Result |
|---|---|
| Leave such a row out of the review and the totals | It stays admitted. If the account's shard then loses the first payout, the edited row is released without a review. |
| **Refuse the file, if it would be held** | Chosen. A mistaken rerun no longer voids an approval, and an amendment that came too early keeps its key. |

The home shard does not know the key of a payout without a run, or another employer's payment, so such a row still counted in the review. The seal of a file that would be held now asks the account's shard and the
claim shard about each key, before it makes any claim. A payout that was rebuilt from a receipt is exempt, because its run is unknown. An employer other than `default` skips that round trip unless it has ever
sent a payout without a run, an earlier file has one of the keys, or files were lost. A conflict of a payment claim refuses such a file too.

Two counts can still be too high: a payout without a run may take a key between the lookup and the admission, and the seal of an employer's implicit file claims no payment. Neither pays anything that was not reviewed.

A row that named another run's held payout in `replaces` was admitted if its own file was not held, and only its submission was refused. A client that died in between had an admission, and the old amount was paid.
Such a row now refuses its file, and the message names the held run.

## The claims of a failed seal

A seal first probes each shard, so it keeps claims only if a shard fails after the probe. Those rows are then refused under another employer. That pays nobody wrongly, and a rerun of the file or new keys end it. It is a known issue.

| Option | Result |
|---|---|
| The home shard releases the claims | A delayed release could delete a claim that a later seal or payout relies on, and two employers would then pay it. |
| A claim names its attempt, and each later claimant removes that name | Safe, but the submission of every declared row would write its claim a second time. A failover during the seal would still keep the claims. |
| Claim after the admission | The same rows are refused, only with an admitted file behind them. |

None was built.

## A released run with missing rows

A killed client leaves rows that only the home shard knows, so no account's shard owes them, and no alarm named them. Counting the rows that routers ask about would count replays and failed writes. So a minute after each release, the home shard asks all shards for the run's count, 250 runs in a message.

## The console and the history

| Subject | Options | Decision |
|---|---|---|
| A payout's history | Store an event for each change, or derive the events when they are read | Derived, from the row, the hold and the action log. An ordinary payout stores no further byte. The price: there is no event for the send, and the bank's result loses its time once the payout changes again. |
| The day's progress | A log record each minute, samples in the browser, or samples in each node's memory | In each node, followers included, so a failover keeps the curve. A record would end the silence of an idle shard, and a browser knows nothing from before it was opened. A restart loses the earlier samples, and the page says since when it counts. |
| The runs that await approval | Filter all held runs, or keep an index | An index. Filtering 276,000 scheduled runs takes 552 requests to every shard, for each refresh of the first page that an operator sees. A loss voids approvals without a write, so a pass after the rebuild completes the index. |

The list of the runs that are not fully paid has no index, because no one shard knows that. It searches the first 10,000 of the day, and says so.

## Who supplied a row

A hold recorded only the credential that declared a file, so another one could upload the rows and then approve them. Recording every uploader needs a list in each file. Refusing other credentials needs one comparison,
and `pay` always declares its own file, so the home shard refuses their uploads and seals. Any client may still submit an admitted row, which cannot change anything that the digest covers.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Holds

A file that is dated or needs an approval joins its run's open **hold**, and each of its payouts has that hold's ID in its evidence. Pay dates and approvals has the rules that a user sees.

| Step | What happens | Code |
|---|---|---|
| Store | The account's shard puts the payout into an index of held payouts, which the outbox never reads. | `state.rows.HoldRows` |
| Decide | The home shard commits a release once the run is approved if it must be, is not cancelled, and two witnesses' replies show its time. | `FileHold`, `Holds` |
| Ask | An account's primary asks the home shard about each of its holds: at its start, when a payout joins one, and when the home shard's stream of hints names one. The stream is only in memory, so it asks about all again after a failover of either side. | `HoldFollower`, `HoldServer` |
| Release | Records of 1,000 keys move the payouts to the pending index, and raise a position in the run's row. No payout's row is rewritten. | `HoldReleaser` |
| Check | A minute after the release, the home shard compares the shards' counts of the run's payouts with its files. | `ReleaseCheck` |

A payout of `default` without a run bypasses the home shard. So each account's shard stores the keys of that employer's held rows, and whether it has a threshold. It reads both again after a data loss. The code is in `DefaultRules`.

### Dates

`--release-at` takes a time such as `2027-01-29T09:00-05:00`. Without an offset, it is in the employer's `--time-zone`, by default UTC. A local time that a change of the clocks skips or repeats is refused.

`--pay-date` is the day on which the wages arrive. The run is released at the start of the banking day that precedes it by the setting `bank_lead_days`, in the employer's time zone.
That setting is 0 by default, for a bank that pays at once, and 1 with the adapter `nacha`. A day on which the banks are closed is refused, unless the employer's `--closed-day` is `preceding` or `following`.
`pay` then prints the day that it chose. The default `--banking-calendar` is `NYFD`, the Federal Reserve's. Any [holiday calendar of Strata](https://strata.opengamma.io/holiday_data/) works, such as
`EUTA`, `GBLO` or `NoHolidays`. Its `NYFD` also closes the Friday before a Juneteenth that falls on a Saturday, when the Federal Reserve is open. Use `--release-at` for that day.

- The time must be less than 31 days ahead. One that passed within the last 24 hours is due at once, and an older one is refused, except for a file that the cluster may have lost.
- The date is part of each request, so **run the file again with the same option.** Only the adapter `nacha` passes the pay date to the bank.
- A held file reserves its keys. A payout without a run that has a row's key and account gets `idempotency_conflict`, also after a cancellation. So under the employer `default`, the file's admission needs the shards of its accounts.
- All rows of a held run have one date. To change it, cancel the run, and pay it under a new ID with `--corrects`.

### Approvals

`--approval-threshold USD=50000` is what an employer may pay in 24 hours without an approval. The total counts each file when it is admitted, also a dated one, and for up to 25 hours.
A file that would exceed it is held, and does not count. If a restore loses a file, its payouts count, even if they were approved. A currency without a threshold has 0.

The approver needs the role `approver` or `operator`, and must have supplied none of the held rows. So only the credential that declared a file can upload its rows and seal it.
The review lists the rows of the admitted files, even if their client has not submitted them all,
with the last four characters of each account number. The digest covers each row's key, account, amount, currency, bank numbers, date and `replaces`, but not its name, reference or metadata.
**Any new row voids the approval.** Rows that are added after the release count like a new file.

Only a run can be held. So an employer with a threshold must name a run in every payout, except in a reissue. `employer update default` needs every shard, because each one enforces that rule for `default`.

### Changing a held run

| To | Do this |
|---|---|
| Add rows | `pay --add-rows`, with the run's ID and date |
| Change a row | Pay a row with a new key in the same run, and with the old key in `replaces`. This **amendment** cancels the old payout, even if its client is killed before it submits the new one. A run takes 1,000 amendments. |
| Remove a row | `cancel KEY`. The review still lists the row, and the approval stays valid. |
| Stop the run | `pay-run cancel ID` |

A file that would be held is refused whole, with `precondition_failed`, if one of its rows has an earlier row's key with other values, or an invalid `replaces`. The hold and its approval then stay as they were.
That includes an amendment whose key is used, or that arrives before the payout that it replaces. After the release, an amendment is refused like any replacement of a pending or paid payout.
A payout that was cancelled while it was held cannot be reissued. Replace it in a run.

### Repeated wages

Between runs without a period, the duplicate window is measured from one release to the other. So two weekly runs can be loaded together, and Friday's file
is refused on Friday although it was loaded on Monday. While a run is held, an equal wage without a date is a finding too.
