# Changes and fixes by release

The changelog had these lists until it was shortened to what an upgrade needs. [`bugs/`](bugs) has the causes of the bugs, and the cost of their fixes.

## 0.7.0

The cluster now admits or refuses each payroll file as a whole, proves the bank's identity, checks the bank's log, and salvages payouts after a forced failover.
It opens the data, backups, session tokens and cursors of every release since 0.3.0. **The upgrade stops the whole cluster,** for the last time.

### Other changes

- The adapter `nacha` pays by ACH file over SFTP. `cluster up`, `demo` and `chaos` simulate such a bank with `--rail nacha`, and `audit` takes `--adapter-option`.
- Later releases are installed by a rolling upgrade, with `upgrade status` and `upgrade finalize`.
- The release archive has no `journal/`. The testbed is in `lib/testbed/`, and is not on the class path of a server process.
- The wait after a bank's refusal continues across a failover, and `refusal_lag_bound_ms` can shorten it. If the bank accepts nothing after the refusal, its payouts show as `uncertain` during that wait.
- A bank may settle later, change its entries in place, and mask bank numbers. A payout shows its trace number, settlement date, notifications of change and dishonored returns.
- A destination has an optional `account_type`, which `pay` reads from a column of that name. To pay a file of an earlier release again, add `--ignore-column account_type`.
- An adapter declares its bank's evidence. Nothing is sent through a bank with which a restore could pay twice.
- A pay run can be held until a time or a banking day, and until a second person has approved it. Its rows can be amended meanwhile.
- The console opens on the payday, where an approver can review and approve runs. The former first page is at `#/overview`.
- `payout KEY --history`, the API, the SDK and the console show a payout's events, with their times and actors.
- A node keeps its accounts, claims and payouts in row files instead of RocksDB, which takes much less CPU time. Its resident size now includes the mapped files.
- A follower whose stream lags fetches the log from a witness, so a cut link between the regions no longer leaves the standby behind.
- A node's first start writes a class archive, which takes about 6 s and shortens a failover by about 0.1 s.
- A standby compiles its code with `standby_warm_up_payouts` imaginary payouts, which take about 4 s of CPU time.
- A failover streams its gap, and its cross-check reads stored digests. `receipt_retention_positions` is now 5,000,000 by default, so a gateway may use more disk.
- **Files and pay runs need the home shard.** While it is down, `pay` retries and then exits with 6, also for a file without a run.
- Employers have their own keys, accounts, runs and credentials. Existing data and programs are the employer `default`, whose IDs must not begin with `e7q2xk9-`.
- A small run overtakes a backlog. `pay-run list` without an ID lists the runs by pay time, and the metric `payoutdb_node_oldest_due_age_seconds` shows how far a shard is behind.
- `pay` has `--period`, `--run-type` and `--confirm`, for repeated wages. `pay-run find` and `GET /v1/pay-runs` list the runs. A run shows `too_late_count`, more totals, and whether it had a control total.
- Without origin tags, a run that a restore has lost whole has `may_omit_payouts` too. So has every later run, until the rebuilt payouts are submitted again.
- A payout has a `wage_status` and `allowed_actions`. One that its run's cancellation wrote off permits one replacement. The list of operator actions has each new reissue.
- After an outage of the bank, a shard waits for the lag bound and reads the bank's log before it sends.
- The cluster checks the bank's log. A late, unlogged or deleted receipt raises `receipts_missing`, and a changed one opens a conflict.
- `provider.other_system_key_prefixes` declares another system in the topology, so that a restore does not lose the declaration.
- A bank can echo origin tags, with which a restore identifies the cluster's own payments, their requests and their runs.
- A witness or node that returns after a forced failover is salvaged. `ledger waive-bank` lets a shard go on without the log of a closed bank.
- `audit` reads the bank through its adapter, and takes `--adapter`. `check-adapter` pays three times, to verify the log's order.
- Errors have a `blocker` code, shards `write_blocker`, and ledgers `sign_off_blocker_codes`, so that programs need not parse messages.
- A witness's directory of 0.3.0 from another cluster is refused. A forced failover can trim a full witness, as an ordinary one does.
- A read that needs the primary waits through a failover, instead of being refused. Requests are held past 5 s while a candidate applies its gap.
- A follower with a large gap waits longer before it replaces a primary that is slow but still sends.
- The default rate of `backup create` grows with the cluster's payouts, so that a backup takes about 2 hours at most. `changes --shard` and the SDK read one shard's feed.
- `max_in_flight_payouts` is now 48,000 by default, so that one gateway sends 120,000 payouts a second. A bank that hangs during a backlog can leave that many `uncertain`, so set 32,000 to keep the earlier limit. A gateway at the limit shares the sending with the next one, if the bank answers within 0.5 s.
- While the bank's log grows quickly, a gateway reads several pages at once. Its heap now starts at 512 MiB, and may reach 1 GiB.
- New session tokens are about five characters longer for each shard.
- The simulated provider declines with `R17`, and returns with `R06` by default.

### Fixed: double or wrong payments

- `pay` paid a file again under another run ID, a wage that one file had under two keys, and a wage that two corrections had.
- `pay` paid rows that an unknown column marked as held, amounts under a header with an unknown unit, a row whose last cell was cut, and impossible bank numbers.
- `reissue` paid again after a return that the bank had dishonored or deleted, and sent to a closed account repeatedly.
- Payouts that were delivered by other means during an outage of the bank or a pause of the outbox were paid twice. Payouts that are pending at a resume now wait for one lag bound.
- A sandbox at the bank's URL could mark payouts as `paid`, and a load balancer's error page could pass for the bank.
- A bank's log that was newest first hid returns, and a restore paid again.
- A correction without `replaces` was sent although a new bank's log showed that another system had paid the cancelled payout.
- After a restore, a lost cancellation could not be repeated on an uncertain payout.

### Fixed: lost payouts

- A primary that had kept running while old disks were put back on the other machines could overwrite the payouts since then.
- After old disks were put back, an epoch number could repeat. A node with the abandoned history could then be promoted or halt the witnesses, and a lost session token could be accepted. Each epoch now has a random ID.
- An old node was promoted over old witnesses and coordinators although a running node had later payouts. The shard now waits for an operator.
- A forced failover took a silent, empty or damaged witness for a destroyed one, and lost its payouts without asking.
- A shard took a witness group that was silent for 10 s for unused, and could promote a node of an abandoned history. Two formatted coordinators took a cluster for new while a witness was silent.
- At the upgrade from 0.3.0, a node with another cluster's directory could become the primary.

### Fixed: wrong reports and stalls

- A router that had kept running while old disks were put back refused writes until its restart.
- `payouts_at_risk` could be 0 after a short pause of the primary while the next ledger listed payouts that the standby had, and it counted every payout after a failover.
- A replica or a router answered beyond a staleness budget after a hypervisor had stopped its monotonic clock.
- A replacement that raced with a write-off or with its run's cancellation was stored as `cancelled`. It is now refused.
- A compressed reply of the bank left payouts `uncertain`. `audit` failed on a byte order mark, took an invalid return for a duplicate, and counted one bank twice under two URLs.
- A log entry without a key could raise no alarm after the bank had dropped older ones, and could make the upgrade from 0.5.0 look like a restore.
- The console miscounted too-late rows and reissued wages, offered actions that the server refuses, closed a stale Reissue dialog as if it had paid, and signed the operator out without a message.
- `reissue --dry-run` counted payouts that it then refused. An export had a `cancellation_group` for a run that was not cancelled.
- A failover that needed a full witness stalled without a second node, if another witness had restarted or had trimmed further.
- `pay` took minutes if one account had a long history. `cluster up` returned while restarted shards still refused payouts.

## 0.6.1

This release only fixes bugs. It has the messages and stored formats of 0.6.0.

### Fixes

- `pay-run cancel` omitted the rows of a run's file that were first submitted in another run or in none, and a corrected file paid them again. `pay` now refuses or reports such rows, including a kept key of a too-late row. While a run has rows without a payout, `pay-run cancel` exits with 4, and `--corrects` needs the new option `--allow-missing-rows`.
- A corrected file paid a too-late worker again under another worker's account ID, or under a new ID if a colleague had the same name or amount.
- Two files with `--corrects` of one run, under different run IDs, both paid its stopped wages.
- The refusal of a too-late row advised removing it even if a stopped worker had taken that account ID. It now names the paid holder, and says how to pay another worker.
- A node that kept its disk in an undetected rollback, and returned late, never replicated again and answered reads from the lost history. It now archives its data and reloads, and `status` shows `abandoned_history`.
- An amount in the wrong column, such as `1234.5`, was accepted as an account number.
- `pay --wait` gave up if a few early rows were delayed, although later rows were settling.
- `pay --pay-run` stopped waiting for the read of the bank's log after one error with another cause, as when the first router was down.
- `cancel --file` and `write-off --file` retried the first keys for minutes before they sent the later ones, which could be paid meanwhile.
- `pay --corrects` accepted a run whose cancellation had missed a shard, so a rerun of the first file paid that shard's workers again.
- A current and a retired bank without `token_file` both got the credential in `bank-token`. **If your topology file was like that, replace both banks' credentials.**
- A gateway that lacked a retired bank's credential advised a command that replaced the current bank's. `init` now names the missing file.
- If the bank's log showed a return before its lagging receipt, a restore or a forced failover did not rebuild that payout, so an earlier payout of its chain could be paid again. Such a return could also hide old disks.
- `audit` sent `after` together with `cursor`, so it failed or reported false duplicates with some banks.
- `receipt_log_unread` advised removing a closed bank from `provider.retired` even if that bank was in force at the stop, where it does not help.
- With old disks on all three witnesses, a node that was as old became the primary, and the current nodes discarded their later payouts.
- With old disks on all three witnesses and current nodes, `status` named no cause, and the log said that the nodes were behind.
- `audit` took a return that names an unknown receipt for the return of the payout's own.
- `audit` left such a return out of its sums if it stated an amount but no currency.
- `audit` left a return out of its sums if no payout or payment had its currency, and summed a return with an amount in the bank's own field as the whole payout.
- `cancel`, `reissue` and `write-off` refused a `--file` that `pay` had accepted, if it had a total row or a key such as `="k1"` or `'k1`.
- `reissue` paid a payout that was cancelled by its key during the first read of a bank's log, if an earlier system's payment of it was declined or returned.
- During that read, a second cancellation of a key replaced the first one's actor and reason.
- A forced failover took its epoch although the group to install did not serve or had stopped meanwhile, or a later request had replaced it.
- A forced failover dropped the payouts of a surviving witness that had answered after the loss, and was then silent or ran without its volume, without asking for `--discard-witness-records`.
- A forced failover dropped the damaged last chunks of a surviving witness without asking for `--discard-witness-records`.
- `site declare-lost` let the witnesses trim what only the primary had, if its region had no other node. Such a shard now refuses writes on full witnesses until it has a follower. With both regions declared lost, full witnesses stayed full.
- A gateway went on sending while a load balancer answered for the bank with 408, or with a page of over 1 MiB, and left those payouts `uncertain`.

## 0.6.0

This release only fixes bugs. **The upgrade stops the whole cluster.**

### Changes for clients and scripts

- `pay --corrects` needs every shard. While a shard is down, a new account's row waits if another spelling of its ID belongs to that shard.
- During the first read of a bank's log, a cancellation stops its payouts, but they stay `pending` until the read ends. A cancellation by key or a write-off is recorded, and gets 503 until then.
  In a new cluster, `pay --pay-run` waits for that read.
- After a restore or a forced failover that leaves a retired bank in force, payments wait for `configuration confirm`.
- After a restore, submit a rebuilt replacement again before you reissue it.
- A command exits with 1 if its output cannot be written, as on a full disk.
- While a shard is down, a file that shows an open cancelled run pays only the rows that repeat its stopped wages.
- A `pay` that has stored no row yet, or has stalled for 15 s, exits with 6 if another file has joined its run meanwhile. Run it again.
- `audit` reports a partial return as `differing_amount`, and refuses two URLs of one bank.
- `failover --force` needs `--discard-witness-records` to drop a surviving witness's records that the target cannot copy. It is refused unless two witnesses of the group to install answer.

### Fixes

Lost or repeated payments:

- After a change of bank, a cancellation was confirmed before that bank's log was read, so a corrected file paid an earlier system's payments again.
- A payout that was cancelled within a new cluster's first lag bound was sent afterwards.
- A forced failover dropped the payouts of a surviving witness that had restarted or answered late, and `failover` could choose a node of an older history.
- A forced failover dropped a surviving witness's payouts after an unfinished forced failover, or after a damaged chunk.
- A corrected file paid a too-late row again under another spelling of its account ID.
- After a restore, the reissue of a rebuilt replacement escaped its run's cancellation if the first payout of its chain had no run.
- A corrected file paid a too-late row again under another spelling of its account ID. `pay` now also recognizes the worker by the destination,
  waits for a failed lookup, and covers the first of two cancelled runs.
- A delayed rerun of `pay` paid a worker whom another file had just added to the run.

Wrong answers:

- Two payments in one chain of replacements could go without a conflict. The upgrade does not search for earlier ones.
- After a run's cancellation, `cancel KEY` had no effect, and neither had a repeated resolution as `cancelled` after a restore.
- After a restore, `reissue` could join the wrong pay run, and a rebuilt reissue gave earlier runs `may_omit_payouts`.
- A rejected replacement kept its key if its batch repeated it, or had a valid one before it.
- A valid replacement was rejected if its batch first had it in a cancelled run.
- After a restore, a run's totals omitted a rebuilt reissue if the run was cancelled before its file was paid again.
- `audit` summed only a payment's first return.
- A session could see an account's `cancelled_run_keys` disappear, and a token without entries could get a stale 404.
- `no_primary` did not say when all three witnesses are needed.
- Of the bank's log entries with neither a key nor an ID, only the first raised `unexplained_receipts`. Accepted ones can be reported again after the upgrade.
- `refusal_unverified` first showed the configured lag bound, and not the bank's.

Security:

- After a change of bank, `init --bank-token-file` overwrote the retired bank's credential, so that bank got the current one's. **If you ran it after such a change, replace both banks' credentials.**

Stalls:

- A gateway went on sending while the bank was down behind a load balancer that answers `/v1/limits` itself, and left those payouts `uncertain`.
  It did so too behind a maintenance page with status 200, and at the end of an outage's `Retry-After`. The probe also ignored `Retry-After`, and timed out at a bank with slow reads.
- A failover did not finish if it needed a witness whose disk had filled before the others.
- `status` did not say that an unfinished forced failover must be repeated.
- A power cut was taken for a restore if the bank's log had an entry with neither a key nor an ID.
- When the bank account's funds ran out, valid payouts became `uncertain` because the bank still accepted smaller ones.
- `backup create` retried for 10 minutes if no follower was fresh enough, and `pay`'s file check ignored `Retry-After`.

## 0.5.0

This release only fixes bugs, among them several ways to lose an acknowledged payout or to pay twice. **The upgrade stops the whole cluster.**
`journal/bugs` has each bug's cause and its fix's cost, and the manual lists the known issues.

### Changes for clients and scripts

- After a restore, a forced failover or a power cut, a shard waits for the bank's lag bound before it accepts or sends new payouts.
- The payouts of a throttled or rejected request stay `pending` for that bound before they are sent again. The default of `pay --wait-timeout` is therefore 960 s.
- Sending also waits for that bound in a new cluster and after a change of bank, unless `assume_unused_bank` is set.
- The sign-off after a restore or a forced failover pauses the outbox, and so does that of a ledger that needed an empty witness. Repeat the lost orders, and then run `outbox resume`.
  Until then, a replacement of a cancelled run's payout needs a `pay_run_id`, and a `pending` payout can be resolved.
- After a restore or a forced failover, lists and exports of payouts, and so `audit`, get 503 until the shard has read the bank's log. So do reads of accounts and of most payouts. They could omit payments.
- A fence confirmation also states that only the banks which the ledger lists were used.
- After a restore or a forced failover, a run without a manifest has `may_omit_payouts`, and is not fully paid, until its file is paid again or its manifest is recorded.
  Every earlier run has the flag until all rebuilt payouts are submitted again.
- `reissue` refuses a payout that is written off, or whose pay run is cancelled. It also refuses a payout that 0.3.0 or 0.4.0 may have repaid without a link.
  A payout that was rebuilt from its receipt must be submitted again first.
  A repeated `reissue` exits with 4 if the earlier reissue has failed too.
- A replacement that names a cancelled pay run is refused, where 0.4.0 accepted and cancelled it. Give it another `pay_run_id`, or none.
- `write-off` of a replaced payout also cancels an unsent replacement, and closes a failed one.
- `pay-run cancel` sorts the rows into groups, and exits with 4 while one is undecided. Build a corrected file from the export's `cancellation_group`, and not from `state`.
- `pay` refuses more files that are ambiguous, and names the rows. A row whose key resembles a paid one needs `--allow-similar-keys`. A wage that is the sum of the rows before it needs a control total.
  A file that ends in an account number needs a final line break, unless that is an IBAN or a CLABE.
  So does a file whose last column is the key, the account ID, the split, `replaces`, or one that `pay` does not use.
- `pay` refuses a row that equals a wage which a cancelled run has paid, until you state whether the file corrects that run. Add `--corrects ID` to the command of a corrected file.
  For a run that was cancelled and corrected before the upgrade, pass `--close-run ID` once. The SDK's `PayRun` has `closures` and `unavailableShards`.
- A cancelled payout has `cancellation_group` in the API, and the SDK's `Payout` has that further component.
- A new payout is refused if a bank number is a date or words. A sort code must be typed with hyphens or spaces, or without separators. Stored payouts still replay.
- `cancel`, `reissue`, `write-off` and `uncertain resolve` need `--allow-partial-export` for an export without its closing rows.
- `uncertain resolve` compares a file's amount, currency and account number with the payout's. Pass `--ignore-column amount` if the bank's amounts are net of fees.
- `audit` needs `--retired-provider` for each earlier bank. A ranged `audit` reads the bank's whole log, unless you pass `--assume-ordered-log`.
- `check-adapter` requires `CURSOR_REJECTED`, or the first page, for an unknown cursor. If you copied the example adapter, compare it with the new one.
- Session tokens are about half as long again. Those of 0.4.0 still work.
- An action with a key and another payout's `account_id` gets 404.
- A request's body must arrive within 60 s.
- `pause_version` values from before the upgrade no longer match. `site restore` needs both coordinators outside the site.
- The order of the coordinators by `zookeeper.id` can no longer change. A rebuild of the coordinators without a survivor needs all three running.
- A coordinator keeps a private copy of its ZooKeeper key in its data directory.
- To roll a witness's move back, start the old witness on an empty directory.
- With all witnesses in one region, a restart there while the other region is down needs `site declare-lost`.

### Fixes

Lost or repeated payments:

- A promotion could seal a witness that had been replaced, and lose acknowledged payouts behind an empty ledger.
- Formatted or stale coordinators let a deposed primary return, and two formatted ones excluded the survivor. An old coordinator disk undid a site's declaration or its withdrawal.
- A delayed `failover --force` erased a healthy shard's later payouts, and a forced failover ignored a surviving witness.
- An interrupted restore could start a new, empty history, and two backups into one directory overwrote each other.
- A key that old disks had lost could go to another account, and a second restore could continue the log of the first.
- A bank whose log or lookups lag was paid twice after a refusal, a forced failover, a restore or a start from old disks. A change back to an earlier bank did not read its log.
- A second receipt in the bank's reply was ignored until the log showed it, so a paid payout could be reissued.
- A receipt that appeared in the bank's log before visible ones was never read, so a restore paid it again.
- A change of bank, and a resend after `provider_request_bound_ms`, did not wait for the receipts that only another shard reads.
- A partial return could count as a whole one, so the whole wage was reissued.
- `reissue` paid written-off payouts, and those of a cancelled run. During a restore, a paid wage could be written off.
- A restore paid cancelled payouts, and revived revoked tokens. A lost run and a withheld account's payouts could not be cancelled.
- `pay` dropped rows above the header, misread some amounts, paid rows that were on hold or not due, and paid rewritten keys again.
- Two concurrent `pay --add-rows` paid the same workers, and a corrected file paid the rows for which a cancellation had been too late.
- `uncertain resolve --as` overrode what the bank's file said.
- A custom adapter that ignored the write gate paid twice, and a suspended gateway could send after its deadline.
- A delayed resume, or the console's open dialog, lifted a later pause.

Wrong answers:

- A request that had committed in part was answered with `not_committed`, by the router and by the SDK.
- With a session token, a key without `account_id` could get a stale 404. The router could report a new payout as a replay, and refuse its own token.
- A session whose payout a restore had lost got 404 instead of `token_lost`, and the token of an earlier cluster with the same ID was accepted.
- A suspended host could answer beyond a staleness budget.
- A run was fully paid while a row was unpaid, and a cancellation's counts were wrong, also in the console.
- Some returns were ignored: under the payment's own receipt ID, without the payment's fields, or of a payout that an operator had resolved.
- `status --strict` succeeded while no failover was possible, and ZooKeeper's certificates expired without a warning.
- A witness acknowledged into a deleted journal file, and a node with another cluster's disk replied to a read.
- `audit` missed duplicates, returns and receipts that were logged out of order, and reported differences that did not exist. One entry with malformed JSON stopped it.
- `audit` skipped a retired bank's log, and confused the receipt IDs of two banks.
- A backup's data could be older than its stated time.
- A second payment raised no alarm after an earlier conflict of that payout was reviewed.
- `status` reported a change of the coordinators' leader as a lost quorum.
- A wage that was paid after its run's cancellation and then returned was not owed.
- A session could read an older state than the refusal of its replacement had shown.
- A backup could be older than `--max-staleness`, and two backups through one router aborted each other.
- The change feed omitted recovered payouts, and accepted the cursor of an earlier cluster. The list of unexplained receipts ended early.
- A hung bank could get more than `max_in_flight_payouts`, and a new bank token discarded `Retry-After`.
- After a restore, `status` advised listing a URL in `same_bank_urls` that only needed a confirmation.
- The action log lacked site declarations and a second actor's cancellation.

Security:

- A revoked credential went on working on requests that it had begun.
- `revoke` left a process's earlier certificates valid, and was ignored beside an invalid change of the topology.
- A revoked ZooKeeper key worked until a restart, and a gateway could forge the messages that it relays.
- A bank's error could show whole account numbers.

Crashes and stalls:

- A restored shard never got a primary if its first one died while it filled the witnesses.
- A currency that the bank echoed in lower case halted every router after a restore, and one invalid byte or unescaped quote blocked the bank's log.
- Full witnesses crashed on a backlog, and a declaration of a lost site did not free them. One full witness saturated its primary.
- Rejected payouts stopped the valid ones behind them, and a shard chased the end of a growing receipt log.
- Nothing was sent while commits took longer than `send_deadline_ms`, and a wrong `provider.url` could leave payouts uncertain.
- A primary with a faulty disk kept its role under heavy load, and a stall of storage that the followers shared caused a failover.
- Cancellations failed while the regions were cut apart, and during a switchover.
- Slow coordinators stopped a healthy shard, a slow witness prevented a failover, and the router's resends starved a slow primary.
- A burst of large payouts could overload a primary until almost none was acknowledged. `pay` repeated rows before a router's `Retry-After`.
- A rejected replacement kept its key bound to the wrong account.
- `audit`, `export` and `reissue --all` retried for 120 s without naming the cause.
- The recovery of the coordinators hung if the survivor had restarted.
- A failed feed request leaked the router's buffer space, and an export was cut off after 60 s without a match.
- With one shard down, `pay --pay-run` paid nobody.

## 0.4.0

Witnesses now store whole payouts, so a region's loss no longer leaves payouts `unresolved`. A primary's crash is detected at once, and a slow or cut-off primary or
gateway is replaced automatically. The release also closes several ways to pay twice or to lose data, and adds backups, pay runs, cancellations and
bank returns. **The upgrade stops the whole cluster.**

### Changes for clients and scripts

- `paid` becomes `declined` when the bank returns the payment. A receipt overrides an operator's resolution.
- `pay` and `audit` exit with 4 while a payout is uncertain, or has failed and is still owed.
- `pay` needs `--add-rows` when a later file adds rows to a pay run. It needs `--pay-run ID` for a file whose keys look like numbers or
  dates, such as `00417`, and keeps those keys.
- `pay` and `uncertain resolve --as` refuse a column that may change a row's meaning. Pass `--ignore-column` if it is irrelevant.
- These requests need `expected_version`: resuming an outbox, restoring a site, and declaring a site lost again. The SDK and the commands already send it. `elapsed_ms` is ignored.
- CSV exports have five more columns, at the end.
- A ledger has the fields `assumption` and `trigger`, and can have the cause `restore`. A shard has the field `placement`.
- A ledger entry that was copied with its body has the source `log`, instead of a process name.
- `status` has new wording, so select by the codes in `status --json`. List cursors of 0.3.0 are refused.
- The SDK's records `GapLedger`, `OutboxState` and `Shard` have more components, which code that constructs them must pass.
- The primary role returns to its preferred site by itself. An operator's switchover or failover to another site pins it there.
- Once a shard has been down for 5 s, its writes are refused at once. They were held for 10 s, with their whole batch.
- While a shard is down, the `list` commands show the other shards and exit with 6.
- A new cluster's shard starts only when all its nodes run.

### Fixed: double or wrong payments

- A cluster on restored or truncated disks paid again what it had sent since. It now finds that in the bank's log, and waits for an operator.
- A key with a receipt that the database did not know was sent again, also by a new cluster.
- A data directory from an earlier cluster with the same topology could join, and payouts were then paid twice.
- A payout was sent again after an interim reply such as 102, or after a 429 for a request that the bank had processed.
- A pay run was paid again after a spreadsheet had rewritten its IDs, or a locale had changed its `--pay-run` ID.
- A receipt with another amount was hidden, so its payout could be cancelled and paid again.
- With `provider_request_bound_ms`, a bank that altered keys was paid repeatedly. The bound also no longer applies to a payout that 0.3.0 sent, because its batch does not name the bank.
- `pay` paid debit rows and truncated amounts. `uncertain resolve --as` overrode the answers in a misspelled column.
- Masked or mistyped bank numbers, withdrawn currencies, implausible amounts, and keys that a header alters reached the bank.
- A repeated resume undid a later pause, and `ledger sign-off latest` could sign off another incident than the reviewed one.

### Fixed: lost data and security

- A repaired node could trim a damaged log that had the last copy of a payout's body. A node without a state could count as its region's copy.
- One machine's wrong topology file could lose payouts, or send them to another bank. Shards now use the values on which two witnesses agree.
- One damaged block made a process discard its whole state or journal, which could empty every node of a shard. Damage is now repaired from a peer.
- A new primary copied its gap without the bodies, so losing their holders soon after a failover left payouts `unresolved`.
- A forced failover shortly after another failover could leave payouts without their bodies and in no ledger, and the shard without reads.
- A truncated journal went unnoticed, and a restart after a failed fsync accepted entries that were not on disk.
- A process went on acknowledging after its data directory was deleted.
- `pay` lost the rows between two stray quotes.
- An old coordinator disk undid `site restore`, and a router that was added later accepted a revoked token.
- After old disks were put back, a follower that had kept its own could mix the records of both histories.

### Fixed: payments that stopped or needed an operator

- A router that was cut from a primary failed its writes. It now relays them through a gateway, also when the regions are cut apart.
- After a failover during an outage of name resolution, nothing replicated.
- On a slow link, followers stalled for minutes at a time.
- A stopping router closed connections unannounced, and a starting one refused requests.
- A slow or partly cut-off gateway kept its batches. Another now takes over.
- One gateway limited the delivery of a backlog. Further gateways now help a saturated one.
- A primary that was slow, or that routers or gateways could not reach, kept its role. A healthy follower now takes it.
- A failing or slow bank made a whole backlog `uncertain`. Gateways now have a circuit breaker.
- A gateway's crash, or its replacement with an empty disk, left all its unsent batches `uncertain`. Write grants now free nearly all of them.
- A packet loss of under 1 s could cause a failover, and so could a primary's SIGTERM. A stopping primary now switches over first.
- A receipt with a rewritten name or without `metadata` left its payout `uncertain`.
- Idle gateways used up a bank's quota, and ignored a long or dated `Retry-After`.
- Payouts of the maximum size exhausted a node's heap. During a region's outage, the witnesses' heap limited them to 33 million commits.
- A clone of the primary stopped its shard, and `failover` could choose an empty standby.
- A snapshot load on a slow link never ended, and an interrupted one began again.
- Idle connections locked new clients out of a router, and a router without file descriptors answered valid tokens with 401.
- A session token with thousands of epochs stalled other clients. `pay` stopped a whole file for one unavailable shard.
- The SDK took a load balancer's reply for a router's, returned to a router that hung, and failed a batch for one unknown state.
- A coordinator could not join at a new address, or start with a damaged log. A removed process blocked topology reloads.
- `credential` changed its file's owner, and secrets with mode 0440 were refused.

### Fixed: wrong or missing reports

- `status` and the console reported no problem with an unknown lag, without a coordinator quorum, with full witnesses or with expired certificates.
- `audit` balanced while payouts were uncertain, and did not name a payout that was paid beside its replacement. It never ended if the bank repeated its last cursor.
- A list, an export or an audit that spanned a forced failover skipped or repeated payouts. No filter found a late receipt.
- The console showed old figures as current, and its search listed other incidents' and accounts' payouts.
- `pay` asked for new keys for rows that were already replaced.
- A write that timed out, and a coordinator with a busy port, did not say why. A session token from the future got 503 instead of 400.

### Added

Paying:

- Pay runs, cancellations, bank returns, reissues, write-offs and a change feed. Each payout records the credential that submitted it.
- `pay` has `--wait`, `--column`, `--expect-count` and `--expect-total`, checks a total row, and accepts an IBAN without a routing number.
- `uncertain resolve` reads the bank's own file, and has `--dry-run`.
- The command `export`. All exports and `audit` take `--since` and `--before`, and read only that range. Cancelled and declined payouts are indexed.
- The SDK runs on Java 17, and has `Listing.skipUnavailableShards`. The release archive includes it, with a standalone POM.

Operating:

- Backups and restores, and `receipts` for payments that the cluster did not make.
- One health assessment for `status`, `GET /v1/health`, the console and the alerts. It shows what is owed, the bank's errors,
  slow processes and disks, slow or cut links, differing files and versions, and pending restarts. Every metric has a help text.
- Every process verifies its files in the background.
- The bank connection supports client certificates, an egress proxy and `not_processed_statuses`. `check-adapter` tests an adapter, and `examples/adapter` has one to copy.
- The provider, its credential and transport certificates change without a restart.
- The commands `pin`, `unpin`, `rotate-authority` and `configuration confirm`.
- The console works on a phone. It pauses, resumes, switches over, declares sites lost, and handles pay runs and owed payouts.

Testing:

- `bench` has `drain`, `fill`, `gateway-death`, `overhead`, `partial-failure`, `return`, `rolling-restart`, `routing`, `state` and `switchover`.
- `bench failover` has `--crash` and `--second-death`, reports each phase, and verifies the gap's size from the clients' record.
- `cluster fault` has `slow-disk`, `slow-process` and `slow-link`, and `chaos` has `--large-payouts`.

### Performance

Performance has the figures. Some are worse than those of 0.3.0, among them the CPU time of a batched payout and the
delivery of a backlog on one machine.

- A primary whose process has exited is replaced without waiting for the failure timeout. A second death is detected as fast as the first.
- A standby catches up from the witnesses as soon as heartbeats are late. It compares the gap with the bank's receipts by digest, and commits the held writes, the sign-off and the first batch together.
- A switchover stops writes only once its target is ready.
- A write to primaries in the other region crosses between the regions once. A batch that names an account twice takes no extra commit.
- Lagging followers catch up only as fast as the primary's commit latency allows.
- A busy router batches the reads of all its event loops, and remembers the shards of recent keys. Reads cost less CPU time, and take
  about 4 ms longer under load.
- A router warms up before it listens, which adds up to 4 s to its start.
- A node stays within 512 MiB. It reads recent payouts from a row cache.
- A new node copies a large state as files, from its own site.

## 0.3.0

Every stored format stays at version 1. To upgrade:

1. Give each node's disk room for a second copy of its state, and each witness's machine 4 GiB of memory.
2. Upgrade the coordinators, the routers, the nodes, the witnesses and gateways, and last the SDK and the commands. A 0.3.0 node
   can refuse a pause or a resume from a 0.2.0 router, and a 0.3.0 router reads no site declarations from a 0.2.0 coordinator.
3. Keep `send_deadline_ms` unchanged until the nodes and the gateways are upgraded.
4. If your code constructs the SDK's records `Site` or `OperatorAction`, pass the two components that each has gained.

Fixes that concern the promises:

- A primary that had loaded a snapshot or lost power could restart witnesses beyond the other region's position. Losing its
  region then lost acknowledged payouts.
- A region with one reachable node had no copy of the shard during a snapshot load.
- Losing the primary and the standby together needed a forced failover if every replica was over 10,000 positions behind the standby.
- A replacement witness that was formatted counted as having lost nothing.
- After `send_deadline_ms` was lowered, a gateway could begin a send after a promotion.
- A resume that a router held during a partition, or that the SDK repeated, could undo a later pause. Site declarations behaved
  alike. Such a request now gets `version_conflict`, and can name an `expected_version`.
- A router in an isolated site showed a deposed primary's counts, and an export ignored its session token.
- Of equal concurrent operator actions, only one was recorded. A site now lists its `declarations`.

Other fixes:

- During a long outage of a region, witnesses and nodes could exhaust their heap. The settings `witness_capacity_chunks` and
  `node_max_lag_positions` bound it.
- A full witness with idle shards could stay full after trimming, and its shards then refused writes for good.
- A witness or node that went silent could delay a reconciliation by 7 s, and a gateway by 15 s.
- A repeated request could force a second failover, and a settled contradiction could block a later sign-off.
- A topology file that also removed a process revoked no certificate, and connections to a process's old address stayed open.
- `credential revoke` stopped at an unreadable file, and left the credential on the remaining routers.
- Other users could read the simulated provider's log.

New:

- The console withholds keys and releases accounts when it settles contradictions. It and `actions` list both.
- The alert `PayoutdbSiteDeclaredLost` reports a declaration that has not been withdrawn.

## 0.2.0

Every stored format stays at version 1. Upgrade every node of a shard before forcing its failover.
Upgrade the nodes before the gateways, because a 0.1.0 node reads no receipts from the store of a 0.2.0 gateway.

- The routers stream exports of a ledger, an incident or all payouts, with totals and a digest.
- `GET /v1/payouts` takes a range of positions, and `GET /v1/operator-actions` takes `newest_per_shard`.
- A forced ledger can withhold keys and accounts, until an operator settles them.
- A pause, resume or site declaration that timed out cannot undo a later one.
- `GET /v1/shards` asks each primary for its counts, instead of showing the last poll.
- A standby prepares its failover during the failure timeout, which shortens it by about a third.
- A node caches account rows, and reads the rows of bulk lookups on other threads (`read_ahead_min_queries`).
- On Linux, the servers ask for transparent huge pages.
- A node or a witness that restarts is searched again for the bodies of unresolved entries.
- The setting `body_timeout_ms` says when a slow witness's bodies go to all three.
- The SDK refuses to start with `jdk.httpclient.enableAllMethodRetry`.

## 0.1.0

First release: sharded payouts, fenced failover with an exact gap ledger, and replica reads within a staleness budget.
Every stored format is at version 1.
