# One lifecycle for a payout

## The problem

In 0.6.1 a payout was five states and eleven flags in a Protobuf row, which eight classes changed in place. Those classes also had 38 checks of the rules
version, because they replay the logs of three earlier releases. "May this wage be paid again?" had five definitions in the server, the CLI and the console.

A review by a model showed the cost. The bank returned a payment and then dishonored the return, with an entry that returns the return. The server stored that
as a *reversed* conflict. The CLI's `pay` counted such a conflict as a payment, the server did not, and `reissue` paid the wage twice.

## The state

| Option | Result |
|---|---|
| More values in `PayoutState` | Rejected. A payout that an operator resolved, that the bank then paid, and whose run is cancelled has three facts at once, so the values multiply. |
| A new row format, with a migration | Rejected. It rewrites every row at the upgrade, and the frozen rules would need the old format anyway. |
| **An immutable value with five parts, decoded from the present row** | Chosen. No row is rewritten, and the row's encoding can change below it. |

The parts are the send status, the bank's result, the decisions, the conflicts and the link to the chain. `state` is the bank's result, or else the resolution, or else
the send status. A later `submitted` is one more `BankResult`, and a hold one more `SendStatus`. Every switch over them then fails to compile until it has that case.

Two flags turned out to be derivable. `late_receipt` follows from the closure and the bank's result, and is now only written for readers. `resolved_again`
meant the same as `cancellation_superseded`. The others are the encoding of a sealed type's case. The old transition also asked the pay run's row whether a
cancellation came from the run, and that proved unnecessary: the only other source is a write-off, which ends the debt anyway.

A test visits every state that any sequence of 26 events reaches. It checks seven invariants on each transition, and that each state survives its encoding.

## The old rules

An upgrade floor was rejected, because data of every release must open. Keeping the checks in place was rejected too, since each fix would add one. So the transitions
were copied to `node.state.legacy`, and an epoch start selects them. That is about 2,200 duplicated lines, which never change again.

Nothing had shown that a copy is equal, so `LegacyRulesTest` applies 37,500 random records under each of the versions 3, 4 and 5, and hashes every row with its `owed` and its
cancellation group. The same test on the code of 0.6.1 gave the same three digests. The totals of old rows were summed with the old definitions, so this also
shows that the new `WageStatus` needs no recount. The test has no ledgers, which the archives of `CompatibilityIT` cover.

The same generator then compared versions 5 and 6 on 20,000 wages, up to each wage's first difference:

| Wages | Difference | Verdict |
|---|---|---|
| 6,885 | A return that names an unknown receipt | Intended, see below |
| 686 | The write-off of a pending payout that has a replacement | No primary writes such a log. |
| 227 | A written-off payout is also marked as too late | Invisible |
| 40 | The alarm of a late return outlasts its other conflict | Accepted |
| 1 | A replacement does not inherit its run's write-off | Intended |
| 1 | A chain's alarm stayed after a settlement had reversed one of its payments | A fault of the rewrite, fixed |

## A return undoes only a known payment

The first idea was to recognize a dishonor by its codes, R61 to R70, or by the ID of the stored return. Both proceed unless they recognize a danger. The second also fails
if the dishonor is read before the return: 0.6.1 then deleted the conflict as a "damaged reading", and left no trace at all.

The rule is now that a return of anything but a known payment **counts as a payment**, until the receipt that it names arrives. Returns without an echo already worked so. One case needed more: on a
payout without any receipt, a return implies its receipt, so a dishonor that is read first looks like a return. The real return then reveals it. A test reads 17 bank logs in every order, from seven
states and repeatedly, and compares "payable" with what the worker nets.

A contested dishonor leaves the worker with nothing and the payout `disputed`. An operator settles it. Counting the parity of a chain of returns would save that step, and pay twice if one link is missing.

## Closed accounts

`reissue` is refused after 18 codes of Nacha and ISO 20022 that concern the destination. A list of the codes that *permit* a reissue would be stricter, but many banks send none or their own. A wrong
reissue only fails again, and pays nobody twice. `replaces` under a new key stays open, also for the same destination. The simulated banks had used R02 and R03 everywhere, and now use R06 and R17.

## A replacement's race with a write-off

The primary checks a replacement against the applied state, so it could accept one behind an unapplied write-off. The record then created a cancelled payout, and the guarantees had been weakened to permit that.

| Option | Result |
|---|---|
| The application drops the record | Rejected. Witnesses and ledgers list every payout record. |
| Hold the whole write request | Rejected. It reorders an account's writes, and a bulk write-off starves it. |
| **Answer that one write like a stale claim** | Chosen. That reply follows the order's application, and the router repeats the write in order. |

The simulation's model of the log and the history check now both forbid the case.

## Allowed actions

Whether a payout may be reissued depends on its chain and its run, so the node adds the actions to a reply. Paid and ordinary pending payouts skip that, and are not copied.

The first design ran the whole check on every read. Two of its rules walk the account's history, after a restore and for payouts of 0.3.0, so one page of a shared account could have stalled a node for minutes. A read now omits
those two, and `--dry-run` asks the primary, which runs the function of the write itself. The actions change without a version, which the simulation reported as `version-reused`. Giving every row of a run a new version at its cancellation was
rejected, so that check now ignores these fields. `cancel` is offered for every pending payout for a similar reason: entering a batch changes no version.

## Orders and payments that cross a loss

- **A lost cancellation of an uncertain payout** was refused, and a late attestation could then send the payout. It is now stored as deferred, like one during a first read. A 409 was the first choice of reply, but that promises
  no effect, so the outcome is `unknown`. The simulation's operator repeated the request forever, and 3 of 300 seeds failed until it accepted that answer.
- **A reissue that is repeated after its run's cancellation.** Without a link, two histories leave the same evidence: the reissue was stopped and a correction paid the wage, or the wage was too late and is owed. No rule can tell
  them apart. A correction now names the stopped reissue in `replaces`, and the bank echoes that, so the restore finds the link. The test has such a correction. After one without `replaces`, the payout still needs a write-off.
- **Another system has paid a cancelled payout,** as a new bank's log can show. Its correction may have any amount, and the state may not depend on bodies, so it cannot compare destinations. Every later unsent payout of
  the account without `replaces` gets a conflict instead. That can hold an unrelated wage, in a case that already needs an operator.

## Old data

A chain that 0.5.0 paid twice without a conflict seemed to need a scan of all paid rows. But its first payment was a late receipt, whose conflict an operator had settled, so the upgrade reads only the recorded settlements.

Two faults have no trace, and stay open. A row that 0.4.0 called too late and then found unsent equals one that the sweep stopped. An unresolved entry of 0.3.0 with metadata has no hash that its receipt could match.

## Reproductions that changed

Two older reproductions now stop at the check of payroll files, so copies of them were adapted with the same assertions. The one that reissues a cancelled run pays its correction with `--corrects`. The one with
partial returns has three equal wages to one destination, and allows them.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A payout's lifecycle

A payout's state has five independent parts: its send status, the bank's result, the operators' decisions, its conflicting receipts, and its position in
its chain of replacements. `state`, `wage_status` and the cancellation group are derived from them. One pure function maps a state and an event to the next state, and
applying a record only turns it into events. The code is in `core.lifecycle.PayoutLifecycle` and `state.transitions`.

The primary checks a request against the applied state. So a replacement waits for any write-off or cancellation of its chain that is ahead of it in the log.
