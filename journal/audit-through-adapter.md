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
