# Reading the bank's log at ten times the load

## Problem

Every entry of the bank's log is checked by two shards: that of its account, and that of its key. The target is 30 million payouts in 10 minutes, 120,000 a second at the peak,
and a bank that takes 200 ms a request.

| Who reads a receipt | Times | Cost before this work |
|---|---|---|
| The periodic scan, from the last cursor | 1. The log's last page is read again until it is full, which adds about 5,000 receipts in each 10 s. | Gateway: fetch, decode, two hashes, encode, and compress for two shards. Each primary: decompress, parse, and read a claim and a payout. |
| The scan from the stable cursor, once in a lag bound | 2, or none if the bank states a bound of 0 | The same |
| `LoggedReceiptCheck` | 0. Once for a new primary, and when a receipt is missing. | A walk of the change index |
| `ReceiptRereader` | One lookup a day for 14 days, but at most 2,000 receipts a second in all | At most 2% of the peak |
| `FailureCheck` | Only for returns and replacements | |
| `LogComparison` | The whole log, after a failover | As the scan |

These counts are from reading the code. So the recent checks added almost nothing, and the three scans are the cost. A local cluster's bank states a bound of 0, so **the benchmarks show only one of the three.**

**A wrong guess.** We expected the limit of 117,000 receipts a second that `audit` has. `benchmarks/gateway` showed 16,000 to 18,000. That earlier figure is for 40 ms a request, and since then each page also waits for a probe.
One page took two round trips, and the decoding on top.

## Fingerprints

Nearly every entry repeats a receipt that the shard already has, and a claim that it already has.

| Option | Result |
|---|---|
| One digest for each batch | Rejected by reasoning. The log's pages do not follow batches, and a key's shard knows no batch. |
| Fingerprints beside the receipts, so that the primary parses less | It saves the rows, but not the gateway's encoding and compression, which were 3 µs a receipt on its event loop. |
| **Fingerprints instead of the receipts, and a second read if one is unknown** | Chosen. 24 bytes a receipt instead of about 460 before compression. |
| Fingerprints from the gateway's reports | Rejected. Only those from the applied rows are, by construction, what the verification would have compared. |

A payment's fingerprint covers the key, the payment hash, the receipt ID and the result. A claim's covers the key and the account. A return, a replacement, an invalid entry and one without the cluster's tag have none,
and always travel whole. A payout with a return or a conflict withdraws its fingerprint. An unknown fingerprint only costs the usual verification, so the set may forget anything: it is empty after a failover, and holds at least the last 1.5 million in 24 MiB.
An entry that differs passes with a probability of under 2 in 10^13.

The second read is answered from the gateway's cache, and the primary still filters it by fingerprints before it reads rows. That is the usual path for the log's last page, whose newest receipts are not applied yet.
It is also the path of a payout that was held for days, whose claim is forgotten. The first scan then remembers that claim for the other two. A scan that must prove an absence never asks for fingerprints alone, because its last page may not come from the cache.

On one shard at 4,000 payouts a second, the primary's profile had about 5.5 µs a payout for the scan on its event loop before, and up to 8 more for reading rows ahead. Afterward it had about 1.5, with the keeping of the fingerprints.
The check of the change index adds 0.8. Those are single profiles of 30 s on a shared machine, and the earlier cluster was overloaded for part of its run.

## Overlapping the requests

| Change | Receipts a second, with 200 ms a request |
|---|---|
| Before | 16,000 to 18,000 |
| The next page is requested while the last one's probe runs | 22,000 to 38,000 |
| Pages that an earlier scan has read are requested 8 at once | 88,000 |

Each row is from one to three runs of `benchmarks/gateway` on four cores of a shared machine, at a load average of 37 in the first row and up to 140 in the others.
On an idle host, the first read reached 26,000 to 32,000 beside a backlog of submissions. A read costs the gateway 9 to 11 µs a receipt on the shared machine, of which decoding and routing take 3.4 when warm.

A page's offsets come from the page before it. So it counts only after that one has passed its proof, and has ended where it was predicted to. Otherwise all later fetches are discarded.

**The first read cannot keep up with 120,000 a second.** Its roofline is one page of 10,000 in each round trip, or 50,000 a second, because only a page names the next cursor. That is the target's mean rate.
Starting further readers with `after=` at the IDs of recent replies was rejected by reasoning: an adapter need not support it, the scanning gateway may not have those replies, and such a page has no cursor to store.
A lagging read delays returns and the end of an outage's hold, and no other payout.

## Three reads, not two

The checks need two reads: a prompt one, and one a lag bound later. The third arises because the scan from the stable cursor goes on to the log's end.

| Option | Why not, by reasoning |
|---|---|
| End that scan where the stable cursor stops | Only a scan to the end corrects the offsets and the numbers of keyless entries after a late receipt. It is also the proof of absence that a resend and an outage's hold wait for. |
| Run it in every third lag bound | A late return would be found in four bounds instead of two. |
| Skip the decoding of a page whose bytes are unchanged | It needs the adapter's raw bytes, and a record of each shard's consumed pages at the gateway. It would save two decodings, and is the next step if a scanning gateway runs short of CPU time. |

## The audit and the change feed

`audit` already overlaps its reads, and has the same roofline of one page in each round trip: 10 minutes for 30 million receipts at 200 ms. One reader of the change feed takes about 30,000 payouts a second, so the peak needs several.
The API could divide the feed by shard, and the SDK and `changes` now can too. For 302,000 payouts on a shared machine, a second pass of the feed took at most 29 µs a payout on the nodes and 11 on the routers, with their idle time. An audit took 24 and 10.
Neither was run at the target's rate.

## Tests

`ScanFingerprintTest` changes one field of an entry between the reply and the scan, with the lookups turned off. `ReceiptReadTest` has a failed proof and a wrong prediction.
The first test of a failed proof could not fail: with 200 ms a page, the next page's probe fell into the failure's backoff. With 1 s, the cache expired before the false page was needed. It now uses 600 ms.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The bank's receipt log

Where the bank's log and the database disagree, the bank's log counts. Every 10 s, each primary reads the new receipts through a gateway, commits what it found, and
then commits its cursor. The gateway fetches each page once for all shards.

Almost every entry repeats a receipt that the shard has. So the gateway sends 64-bit **fingerprints** of those entries, and the primary compares them with those of the receipts and claims
that it has recently applied. It asks for a page's receipts, and reads their rows, only if one is unknown (`reconciliation.KnownReceipts`).

A late receipt can appear before that cursor. So a second, stable cursor passes only the receipts that were read again a lag bound after the log had reached them.
Every read that must prove a key's absence begins there (`reconciliation.StablePrefix`).

At a bank that settles later, a payout's result is a later entry with the same receipt ID. The primary looks up the submitted payouts if the bank changes its entries instead, and commits that
a result is overdue (`SettlementMonitor`).

A cursor is trusted only once the shard's own receipts have appeared after one. Until then such a read begins at the log's start. The shard also checks that the log has
each of its receipts (`LoggedReceiptCheck`), and that they do not change (`ReceiptRereader`).

That is how a shard learns of returns, and of receipts that the cluster did not cause. Such a receipt concerns two shards. The
account's shard stores a row that stops the key from being sent. The key's shard claims the key for that account, so that no other
account can use it. The code is in `reconciliation.ReceiptLogFollower` and `gateway.ReceiptLogScanner`.
