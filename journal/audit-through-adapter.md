# The audit reads through the adapter

## Problem

`audit` had its own HTTP client and receipt parser, so that it shared no code with the server. Each repair of the gateway's parser then had to be made twice, and models kept finding the differences:
a byte order mark failed only the audit, and a return with a negative amount was a `duplicate`. It could not read a bank with another adapter at all.

The gateway had its own gaps. A gzip reply left its payouts `uncertain`. By reading, in UTF-16 a single invalid entry would have failed its whole page, because the parser reread entries by byte offset.

## Decision

The audit calls `BankProvider`, through `cli.bank`. It shares the decoding with the gateway, and no rule about payouts: the join, the sums and the findings are its own, which `ArchitectureTest` checks.
An error of the adapter is now common to both. `check-adapter` and the history check, which has its own client, cover that. The SDK's undocumented `ProviderClient` is deleted.

Netty decodes content codings, and Jackson detects the character encoding once, before any parsing. The adapter asks for `identity`, because decompression runs on the thread that also writes submissions.
The size limit applies to the decompressed reply. A `charset` parameter is ignored, as RFC 8259 requires.

The audit needs two things that a gateway does not: `received_at`, and the amount of a return that echoes little else.

| Option | Why not |
|---|---|
| Put them in every `Receipt` | Each receipt of a payday would carry them to the shards. |
| A second read method with its own entry type | Every adapter would have to implement it. |
| **`details`, filled only if the configuration asks** | Chosen. Without them, a ranged audit covers more receipts than its range. |

A second scan used to continue after the last receipt ID. An adapter has only cursors, so it now rereads the last page and drops the entries that it has seen. It compares entries and does not count them, because a late receipt can appear inside that page.

## Two URLs of one bank

The audit refused two providers only if their first receipts were equal and had a time. Without times, every payment counted twice. It now compares the account IDs. If a bank names none, it refuses two logs whose first pages agree as far as both go.

Two banks that have paid the same keys under the same IDs look the same, and the refusal says so. `InvalidReceiptTest.keepsEqualReceiptIdsOfTwoProvidersApart` had exactly that input and expected `duplicate`, while the test of the bug expected a refusal. Its two banks now name their accounts.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Audit

`audit` joins every payout with every receipt by key, and sums both sides for each currency. With `--url` it needs
`--provider-url` and `PAYOUTDB_PROVIDER_TOKEN`, and `--adapter` for a bank with another adapter, with `--adapter-option NAME=VALUE` for each of its options. The adapter `nacha` needs only those of its archive, and no token. After a change of banks, add
`--retired-provider URL=TOKEN_FILE` for each earlier one. Its log is then read and joined too. Two URLs of one log are refused.

| Finding | Meaning |
|---|---|
| `duplicate` | The key arrived at the provider more than once |
| `receipt_without_payout` | The database does not know the key of a payment or a return. Receipts that an operator has accepted, and their returns, are left out. |
| `paid_without_receipt` | The provider's log lacks a paid payout, also if an operator resolved it |
| `differing_amount`, `differing_record` | The amount or currency of a payment or of its return differs; the account, result or receipt ID differs, a payment has several returns, or a return names a receipt that its key lacks |
| `unrecorded_receipt` | The payout is still pending or uncertain, although it has a receipt |
| `invalid_receipt` | A record of the log or of a lookup has broken JSON structure, or lacks a usable ID, key, account, amount, currency or result. It is in no sum, and counts as an arrival of its key unless it is a return. |
| `paid_and_replaced` | The bank paid a payout whose replacement is paid too, or may still be. Both keys are named. |
| `unpaid` | The worker waits for an operator: the payout is uncertain or unresolved, or has failed and has no replacement |

With `--since` or `--before`, it covers each key that has a payout created in that range, or a receipt or a return logged in it.
It looks up all receipts of those keys, so it also finds a second arrival on another day. It reads the provider's whole log, because a receipt
may be logged out of order. If the provider guarantees the order of `received_at` to within a second, pass `--assume-ordered-log`. The cost then follows the range.

Every return is subtracted from what the provider paid. A partial one leaves the payout paid, and so shows as a difference. A return that lacks `amount_minor` and has a field that may state an amount, such as `amount`, is a `differing_amount` and adds 0 to the sums. A pending payout is in the table of sums, and is not a finding.

It may run while payouts flow: a key whose sides disagree is read again for up to `--settle-timeout`, 20 s by default.
Raise that if the provider shows receipts later. `--report F` lists every finding. The primaries list on the thread that
commits, so writes take about 100 ms longer while an audit reads. It ends only when it has caught up with the provider's log.

`pay` and `audit` keep their rows in up to 4,096 unlinked temporary files that only their owner can read, about 150 bytes a payout.
Their heap is at most 1 GiB. `PAYOUTDB_JAVA_OPTIONS='-Xmx256m -Djava.io.tmpdir=DIR'` lowers it and moves those files.
