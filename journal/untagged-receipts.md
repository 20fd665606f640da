# What an untagged receipt cannot decide

## Problem

Four wrong or needless answers remained after [origin tags](origin-tags.md). Each has a twin history with the same evidence and the opposite right answer. This entry asks what further evidence can survive, and what the cluster says where none does.
The options were compared by reasoning, and nothing was measured.

## Another system's receipts

A restore lost a declaration that followed its backup, and rebuilt that system's payments as payouts. After a change of bank during a full stop, nobody could declare the system in time, because the first scan follows the start. Its receipts then started a restore.

| Option | Result |
|---|---|
| Keep the declaration on the gateways or the coordinators | A restore may begin with no disk at all. |
| Rebuild nothing until the fence is confirmed, and ask then | The operator would lose the preview, which is what shows the unknown keys. It does not prevent the needless restore. |
| Let a repeated declaration write off the rebuilt payouts | A prefix that also covers an own key is harmless today, and would then end a worker's wage for good. The ledger's entries are permanent in any case. |
| Make it a value in force | After a restore, a differing value applies only once it is confirmed, which is after the scan. |
| **The topology file** | Chosen. Every restore has it, and it can be edited during a stop. |

Before each scan, the primary adds the prefixes of its file to the declaration in the log, as a recorded action. One wrong file can therefore add a prefix. Its keys are still never sent twice, but their receipts no longer reveal old disks.

**A wrong guess.** The field alone did not prevent the restore in `FirstReadTest`. A declaration covered only unknown keys, and not the receipt of a payout that was waiting to be imported, although the manual promised both. One test now decides both.

**What remains cannot be decided.** Take a backup, a topology without the prefix, and a log with a later receipt for key k. Either another system paid k, or the lost records did. If the cluster ignored the receipt, the second history would lose a payout from its ledger,
and a returned wage would not be owed. So it rebuilds the payout, refuses its reissue, and says that it cannot tell. Likewise, current disks with a new bank's foreign receipts equal old disks whose lost records paid at that bank.
Going on would send payouts whose cancellations were lost, so the shard starts a restore, and its reason now names both explanations.

## A replaced reference

The log has key k with the reference "PPD 0042", and a client submits k with "Wages" and the same payment. Either the bank replaced the reference, or the lost request had "PPD 0042" and a second, equal wage reuses its key.
The request is on no surviving disk, so the evidence is equal. A replay would leave the second wage unpaid without a sign. Learning that this bank replaces references does not help: both wages would then have the same echo.

The refusal stays, but it had claimed that the key "belongs to a request with another reference", which invites a new key and a second payment. It now says what it cannot tell, and warns against a new key.

## An unresolved entry of 0.3.0 with metadata

Its only hash covers the metadata, which the bank does not get, and the bank numbers are not stored. A receipt with the same key, account and amount may therefore be its payment, or a payment to other bank numbers.
Without the metadata, the hash cannot be computed from the echo. The entry stays `uncertain`, with a conflict that says so, until it is submitted again.

This case had ignored origin tags, although a tag has exactly the missing hash. A receipt whose tag names the request, and that agrees with the stored fields, now matches. That is tested in `PaymentHashTest`, and not in a restore.

## Tests

`RestoreLimitsTest`, `FirstReadTest` and `PaymentHashTest` have the fixed cases and the decided answers, in place of four tests that were expected to fail.
The mutants are `file-declaration`, `declared-receipt-restore` and `rewritten-reference`.
