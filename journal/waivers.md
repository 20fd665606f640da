# Waivers: no timeout stands in for a source

## Problem

A forced failover continued the longest log among the processes that answered. Whether a silent witness was destroyed or only slow was guessed: the target
remembered the witnesses that had outlived the primary by 3 s, and waited 20 s for those. Four fixes had extended that guess, and five tests were still expected to fail:
a witness that was silent from the start, one without its volume, one with a damaged last write, one that first answered during the candidacy, and one that was too far ahead.
In the first four, acknowledged payouts were lost without a question. Three more waits had the same shape: 10 s for a silent witness group, 3 s for a witness that a formatted
coordinator asks, and, with no way out at all, a closed bank.

## Options

| Option | Verdict |
|---|---|
| Track survivors more closely, and store them across the target's restart | A witness that loses power together with the primary is never seen to survive. No tracking helps. |
| One flag for "lose whatever is missing", as `--discard-witness-records` was | Every forced failover needs it, so it says nothing, and it also covers the witness that the operator believes to be up. |
| Each source is verified, or waived by name | Chosen. The operator's belief is compared with what the target sees, and the ledger keeps the result. |

A forced failover always lacks two witnesses, so waiving becomes routine too. A name saves no payout by itself. [Salvage](salvage.md) does.

## What verifies a witness

| Check | The case that needs it |
|---|---|
| It answers from the registered store, which lists the registered incarnation | An unmounted volume, an old copy |
| It was readmitted since its last loss, and has no damage | A damaged last chunk |
| Its start erased no bytes | Damage in the last write, which looks like a torn write. The witness stores that fact, because its second start finds no trace. |
| The selection omits none of its records | It has trimmed past the target |

After a power cut most witnesses have a torn write, and so need a waiver although they have lost nothing. That is harmless: a waived witness that answers is still copied from.
A crash between the erasure and the witness's next fsync loses the mark. Closing that window needs the journal to record the erasure itself, and was not built.

My first rule took the group from the coordinators' record. After an unfinished forced candidacy that record already names the spare group, so the old witnesses were not
asked for. A forced epoch start now names its group, and the target also verifies the group of its own state. The recorded group counts only once a primary has registered it,
or the operator would have to waive the witnesses that are about to be installed.

The request is answered within 2 s, so the waits, the tracking and the rule for a superseded request are deleted. So is the journal's `mayHaveLostLastChunks`.

## Other witness groups

Restarted witnesses may belong to a group that a forgotten forced failover has left. A silent group used to delay the candidacy by 10 s, and the initial group was assumed to be abandoned, which
a second forced failover makes false. Now the candidacy waits until two witnesses of the group answer, or every other node shows a log without a later epoch, or the silent nodes' site is declared
lost. The epoch start then names the silent witnesses. An empty node vouches for nothing.

Nodes used to be heard only while they suspected the primary, which would have blocked every switchover once the exemption was gone. The survey now asks them. The stand-ins count only after 1 s of asking, so that
they cannot overtake a running witness's answer. That replaced the 10 s.

The cost: after a forced failover away from a destroyed site, a full stop of the other site needs that site declared lost. The runbook already asks for the declaration.

## Formatted coordinators

Two formatted coordinators took the cluster for new if two witnesses were unused and the third was silent for 3 s. An earlier entry kept that, because "waiting for every witness would stop
each new cluster that has a machine down". That was too pessimistic. Three formatted coordinators need no witness, and a shard's first epoch needs all three of its witnesses anyway.
So they now wait for every witness, and no waiver is needed.

## A closed bank

| Option | Verdict |
|---|---|
| Keep waiting for its log or a copy | Still the first advice. Without one, the shard never paid again. |
| Waive it in the failover's request | The need shows only after the epoch has started, and also after a power cut, which has no request. |
| An action on the ledger, which withholds all in one record | That record's work grows with the backlog, on every node's event loop. |
| An action, then records of 1,000 keys, then a record that ends the wait | Chosen. A new primary begins the sweep again. |

My first sweep read the uncertain payouts and then the pending ones. A batch that became overdue in between moved its members past both. The two indexes are now read together.

The bank drops out in one place, the list of banks since a position, and only for the ledgers before the waiver. If it serves its log later, its receipts still settle the withheld payouts.
The ledger becomes incomplete, because old disks can no longer be ruled out. The waiver cannot protect a key that the shard has lost and the bank has paid. The command says so, and no
salvaged payout of that shard is offered as payable.

The outside check scripts that force a failover after the loss of east now pass `--lost-witness` for its three witnesses. One that repeated
one wage in ten pay runs now varies the amount. Their checks are unchanged.

## A waiver that was answered and not recorded

`ClosedBankIT` failed in 2 of 6 runs: the waiver got 200, but the shard went on waiting for that bank. By reading, the request was checked twice. The first check refused it while the change of provider was
not yet applied, so nothing was appended. The second, which gave the answer, came after the change. The answer now depends on the recorded waiver.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Without a seal quorum

Nothing fails over by itself. A forced failover takes the most advanced reachable log, and its ledger is marked
incomplete. The shard sends again only after four steps: an operator confirms that the old gateways can no longer reach the bank, the shard reads the
bank's log, it rebuilds its key claims from all shards, and an operator signs off. The sign-off pauses the outbox, so that the lost orders can be repeated.

The target compares the logs of every node and witness that answers within 1.5 s, in any witness group. That includes a restarted witness that does not serve yet.
Each witness of the group in use must be **verified**, or **waived** by name in the request. It is verified if it answers from its registered store, has no damage, discarded
no bytes at its start, and has no later record that the target cannot copy. Of every other group, two witnesses must answer, or the silent ones be waived. The epoch start
records the result (`failover.ForcedSources`). The target also gives up if a node has later records that it cannot copy, or if fewer than two witnesses of the group to install serve.
It checks this before it takes an epoch, because a forced epoch rules out an ordinary failover, and compares the logs again afterward.
An epoch start at a log's end ranks that log higher only if a node has committed it or a witness has it.
It ignores a delayed request if a later primary is alive.
