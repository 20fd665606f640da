# A bank that settles later

## The problem

Release 0.6.1 expects `paid` or `declined` in the reply to a submission. Models read the interfaces of ten providers and payment formats, and none answers like that. Against a mock that behaved like them, 0.6.1 did this:

| The mock | The result |
|---|---|
| Answers `accepted` | Every payout was `uncertain` with a critical conflict. After 4,000 payouts the circuit breakers opened, and 1,007 of the next 20,000 were sent in 60 s. |
| Echoes four digits of the account number | Every payout was `uncertain` with a conflict. |
| Logs a notification of change | A critical conflict, without the code |
| Shows a payout only once it has settled | After a restore, 100 of 100 were paid twice. |

## The state

| Option | Verdict |
|---|---|
| The adapter reports an acceptance as `paid`, and a later failure as a return | No code changes, but `paid` and `fully_paid` are then false for days, and nothing notices a payout that never settles. |
| `uncertain` with a flag | Uncertain payouts raise an alarm, are looked up every 8 s, delay a sign-off, and may be resolved. Each of those needs an exception. |
| **A fourth kind of `BankResult`** | Chosen. The payout has a receipt ID, so every rule that asks whether the bank has it is already right: the outbox, the checks of the log, and the rebuild after a restore. |

One rule gives independence from the order of events: a receipt advances a payout that has none, or is the result of its accepted receipt. Anything else under the same ID repeats it, unless two results differ.
`PayoutLifecycleTest` checks every permutation of eight further logs, from seven starting states.

A result under another ID stays a conflict. It cannot be told from a second arrival, so an adapter that knows the link must use the first ID.

An ordinary submitted row has only the fields that a paid row has. A bank that pays at once costs one more comparison of states for each change, and a search for an asterisk in each echoed number.
A trace number makes the row a Protobuf message, which is slower to change. That cost is not measured.

## Overdue results

The first idea was to compare the clock in the API. But the resolution of an overdue payout is a log record, and every node must reach the same decision about it. So the primary commits that the payout is overdue.

An index by due time would cost every payout another row. `SettlementMonitor` instead passes over the index of submitted payouts, and remembers the oldest change that it saw. With an append-only log, the next pass is due
only when that change could be overdue. A failed lookup does not delay the alarm, or a closed bank would hide its payouts for ever.

A resolution before the acceptance and one after it differ: the acceptance overrides the first, and the second stands in for the result. The row therefore records which it was.

The bank's expected settlement date does not move the deadline, because one wrong year would turn the alarm off.

## Masked numbers

The gateway strips bodies from receipts, and nodes compare payment hashes, so a masked echo matched nothing.

| Option | Verdict |
|---|---|
| Store a second hash, of the last four digits, in each payout's evidence | Every payout at every bank would pay for it, and banks mask differently. |
| Match only after a declaration | No new payout may have an asterisk in a bank number, so the mask identifies itself. Only an omitted number needs the declaration. |
| **The receipt carries the masked numbers, and the node compares them with its body** | Chosen |

The gateway has the request when the reply arrives, so it checks the mask and restores the whole number. Its store and its digests are then as with any bank, and a failover still compares one digest for each batch.
The log's masked entries have no fingerprint, so each costs a read of its row.

A payout that is rebuilt from a masked receipt has no destination. A reissue would have sent money to `****6789`, and is refused. The home shard indexes it by its account, like a payout without a body.

## Notifications of change and dishonors

A notification has no hashes, so code that forgot it would raise a conflict, and would never take it for a payment. Its corrected account number is masked in the API, because only backups may hold whole numbers.

A dishonor could be a return of the return, which the lifecycle already handles. But if it is read before that return, it looks like the return of a payment for a moment, and the wage is payable. As an entry of its own kind it is a
conflict in any order.

## Evidence

An adapter declares its bank's list, when a payout appears in it, and the echoed fields. The default is what 0.6.1 assumed, so existing adapters go on working. A defect fails the gateway's proof of the bank. That also stops reads,
which is intended: a restore must not conclude anything from such a log.

A declaration can be wrong. The check of the log already finds each unlisted receipt, but only raised an alarm. If all submitted payouts of one round are missing, the shard now pauses its outbox. One missing receipt among listed ones does not pause it.

## What the simulation found

A quarter of the random seeds have such a bank. Three of the first 80 failed, with one cause. The check of the log finds a receipt by the payout's current entry in the change index. A result that a lookup had found replaced the entry
of the acceptance, and fell into a later round, which skips old batches. So a receipt that the log never listed went unreported. The entry of an acceptance is no longer superseded.

About one seed in 700 later failed after a forced failover. The shard had read a payout's acceptance, and the simulated bank then made all entries of that key unreadable, the result included. The audit expected the result.
The product keeps such a payout `submitted` until it is overdue, which is all that it can know, so the audit now requires that alarm.

The scripted scenarios and the lifecycle's model found no fault in the product.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A bank that settles later

A payout that the bank has accepted is `submitted` until the bank reports it as paid, declined or returned. It is still owed, but cannot be cancelled or replaced, and is never sent again. A pay run's
cancellation is too late for it. A gap ledger and a restore count it as having reached the bank.

| The bank reports | The payout |
|---|---|
| Acceptance | Becomes `submitted`, unless it has a result |
| Settlement or a decline, under the same receipt ID | Becomes `paid` or `declined`. Under another ID, it is a second arrival, and so a conflict. |
| A return, before or after the settlement | Becomes `declined` |
| A trace number or a settlement date | Shows `trace_number` and `settlement_date` |
| A notification of change | Keeps its state, and shows the code in `change_notices`. Correct the worker's details before the next payroll. A corrected account number is masked, so take it from the bank's report. |
| A dishonor of its return | Gets a conflict with `dishonor_code`, because the worker may have the money again. No replacement is sent until an operator settles that. |

These events may be repeated, and may come in any order. The cluster reads them from an append-only log every `receipt_log_interval_ms`. At a bank with a changing list it also looks up the
submitted payouts, at up to 10,000 a second for the whole cluster.

A submitted payout raises no alarm until it is **overdue**, which is `settlement_timeout_ms` after its last change, six days by default. `status` then reports `settlement_overdue`, and an operator may resolve it like an uncertain one.
