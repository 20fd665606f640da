# Checking the bank's log

## Problem

Models that tested 0.6.1 with mock banks found three assumptions about the bank's log that nothing checked.

| The bank | What 0.6.1 did |
|---|---|
| Lists its log newest first | The stored cursor led to the oldest entries, and never to a new one. Returns were not seen, a restore's ledger had 0 of 250 payments, and the rerun paid them again. `check-adapter` passed. |
| Answers `paid`, and never logs the receipt | The payout was `paid`, and `status` was OK. A restore would have sent it again. |
| Changes an old entry to a failure | The same. The log was read once, from the cursor on. |

The lag bound had no check either, although a restore pays twice if it is too low.

## The order

| Option | Result |
|---|---|
| Compare `received_at` | Rejected by reasoning. The field is optional, and often has whole seconds, so one request's receipts all tie. |
| Check that the log's first entry stays the same | Rejected. It finds a descending log, and passes one that is sorted by key or by a random ID. |
| Always read the whole log to prove an absence | Right for any order. At 70,000 receipts a second, six years of the target's history take a day, after every power cut. |
| **Read the whole log until the order is proven** | Chosen. |

The proof is the property that the cluster needs: a read from a cursor that was stored before a batch shows that batch's receipts. The cursor must not be the first page's,
because a read from there shows everything in any order. The proof is committed with the cursor, so a backup has it. A missing receipt withdraws it, until an operator has accepted that finding and a later batch proves it again.

Three other things relied on the order, and now wait for the proof too:

- A scan could end at the receipt of a request that was sent after its start. In a descending log that is the first page.
- A periodic scan counted toward the resend after `provider_request_bound_ms`. The shard now asks for a whole scan.
- A scan that failed kept its progress in the cursor. A whole scan cannot, so it repeats a failed page for 60 s.

A bank can also reverse its log after the proof and after the backup. The first page of a scan that proves absence must therefore have the cursor's own receipt at the stored offset.
Otherwise the scan begins again at the start. This needs a cursor inside a page, which is the usual case: the last page has no next cursor.

**A wrong guess.** At first each scan carried the proof to its gateway. `FirstReadTest` then showed a shard that never finished, because the proving shard read through one gateway and the late one through another.
The configuration query, which every gateway gets, now carries it.

**Cost.** A shard without a proof reads the whole log at a restart. That is so at the upgrade to 0.7.0, for about two lag bounds after a cluster's log first has two pages, and for a shard that never pays.
Two tests had assumed otherwise, and now prove the order in their set-up: `UnexplainedReceiptTest.assertReadsOnlyNewPages` counted 13 to 25 pages instead of 1 to 6, and the test above did not end.
`ReceiptReadTest.scanEndsAlthoughTheLogGrowsFasterThanItIsRead` now states the proof, and has a twin without it.

**A second wrong guess.** A model that tested the product made a descending log with offset cursors pass the proof: later entries pushed the expected receipts behind the cursor. Manual deliveries were then sent again.
The proof now also needs the cursor's own receipt at its offset, so the entries before it have not moved.

**Not covered.** A log in random order that has under two pages can pass the proof by chance, until the next receipt is missed.

## Receipts that the log lacks

The check must name every key, survive a failover, and add nothing to a payout's path. The numbers are estimates for 30 million payouts on 40 shards.

| Option | Cost | Why not |
|---|---|---|
| A flag in the row, set when the log shows the receipt | A second write for every payout | It doubles the updates. |
| A map of keys in the primary's memory | About 75 MB a shard | A failover loses it, and failovers come in bursts of payouts. |
| One sampled receipt a request | None | It misses one receipt of 5,000. |
| A pass of its own over the log | Every page once more, and 40 times if the shards drift apart | It is the fallback below. |
| **The change index, filtered by what the scans have seen** | 8 to 16 MB of key hashes for each of two generations | Chosen. |

The change index already lists every payout that got a receipt. One lag bound later, the check walks it, and reads a row only if no scan has shown that key. For the remaining keys it reads the log from a
committed cursor that precedes their batches, at most once in each lag bound. What is still missing becomes a finding. A new primary has no hashes, so it makes that read once. An ordinary bank gets no further request.

A checkpoint first waited for all earlier batches to close. By reading, a batch of a dead gateway would then have stopped the check for good. Skipping overdue batches instead would have skipped every batch of a slow bank.
So the checkpoint moves on, and only its cursor stays behind the open batches, for at most 64 scans.

The finding is an unexplained receipt of the kind `missing`, so that it has the existing listing and acceptance. It is no conflict: a lag beyond the bound would otherwise open one for each payout of a payday, although all are paid.

## Entries that change

| Option | Result, by reasoning |
|---|---|
| Each shard reads the log again from the start of the return period | 10,000 entries a request, but only while all shards share the pages. After a failover they do not. |
| Digests of the log's segments | It needs a table of segments, and a further read to find the entry. |
| **Each shard looks up its own receipts** | Chosen. 1,000 a request, with no shared state. It also finds a deleted entry, and a return that a descending log hides. |

The whole cluster sends at most 2 lookups a second, 3% of the target's quota. A pass is spread over a day, and a small shard sends one lookup every 5 minutes. At 30 million payouts every day, the
14 days of `return_period_ms` hold 420 million receipts, and a pass takes 2.4 days. Credits are returned within a few banking days, so 14 days leave room for that. With 60 days a pass would take 10.

Pausing the lookups while a shard has a backlog was written and removed. A paused outbox would have turned the check off without a sign.

**What the simulation found.** The lookups read rows that nothing else reads. In `StateRepairTest` they met a damaged row while the primary was handing over its role, and turned a switchover into a failover. They now stop once damage is known.
In a random run, a sandbox answered one lookup just before the route was repaired, and two receipts were reported as deleted. That now takes two lookups.

## Entries without a key

An entry with neither a key nor an ID is identified by its number among such entries. When the bank dropped old ones, a new entry got the number of an accepted finding, and raised no alarm. The numbering now has a generation,
which advances when the bank rejects the cursor or the count falls. The remaining entries are then reported once more.

Release 0.5.0 stored no count, so one such entry made its upgrade look like a restore. Reading the whole log would have made that happen for every old entry. The count was the wrong evidence:
an entry before the stored cursor had arrived before the shard stored that cursor, so it cannot be from lost records. Only an entry after it now proves a restore.

## Tests

`BankLogCheckTest` has each fault, also across a failover and a restore. Every random run checks that no receipt is falsely reported, and some end with an unlogged receipt and a changed entry. The random runs have no descending log,
because their audit expects late receipts within minutes. `BankLogIT` repeats two faults on real processes. The check was not measured at the target's load.

## An idle shard never stopped committing

Each lookup of the rereading moved `reread_index`, and every read of the log then committed it. 8 of 3,000 random seeds failed, because no instant came at which every follower had stored the whole log.
The index now goes along with any other progress, and causes a commit by itself only every 10 minutes. A new primary repeats at most that much of a pass.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Checks of the log

| The bank must | The check | If it fails |
|---|---|---|
| Log each receipt within the lag bound | Each shard searches the log for every receipt that its requests got. | `receipts_missing`, with the keys |
| List the log oldest first | Those receipts must follow the cursor that the shard had stored before the request. | The same |
| Keep each result as it is, and append a return instead | Each shard looks its receipts up again and again, for `return_period_ms`, 14 days by default. | A conflict for a changed entry or a deleted return, and `receipts_missing` for a deleted receipt |

A replacement is sent only within 10 s after the third check has passed for each failed payout that it replaces, however old that is. It stays `pending` while that bank does not answer,
unless the bank is removed from the topology. A lookup need not list returns: the shard then reads the page of the log that had the return, and the whole log if it is not there.

A shard trusts its cursor only once the second check has passed, and while it has no unaccepted missing receipt. Otherwise it reads the whole log after a restore, a power cut, an outage or a pause, at about 70,000 receipts a second.

A lookup takes 1,000 receipts. A shard sends one every 5 minutes, or as many as it needs for one pass a day. The whole cluster sends at most two a second.

## A payout that changes before its receipt is checked

Seed 105193 had a receipt that the bank's log lacked, and nobody reported it. A lookup declined the payout and brought a change notice, both within the lag bound. A change of a declined payout supersedes its earlier ones, so the round for its
acceptance skipped it. The next round had a base after its batch, and skipped it too. We first guessed that the notice had counted as the logged receipt, and then that any result supersedes the acceptance. Both were wrong.

Checking the superseded change is no fix, because the receipt may be younger than the lag bound. So the base now stays until the last change is checked, but only for a key that no scan has shown, and only for a change after the batch.
Without those conditions a busy shard would never advance its base. The position is kept in memory, so a failover in between can still skip that one receipt.
