# The bank's receipt log as evidence

## Problem

Release 0.3.0 read the bank's log only after a failover, and only reported what it found. A comparison that found 1,000 receipts
without a payout left the ledger signed off, and a second run paid all 1,000 again. A new cluster paid 500 of 500 keys of an earlier
system again. Returns never arrived at all.

## Who reads the log

| Option | Why not, or why |
|---|---|
| A gateway follows the log, and pushes to the shards | Its cursor needs a replicated home, and one unavailable shard holds it back for all. |
| Each primary reads the log by itself | 40 shards read it 40 times. |
| **Each primary has a committed cursor, and the gateway shares the pages** | The cursor follows its consequences in one log, so a backup holds exactly the cursor that it needs. |

The sharing was harder than expected. The released scanner shared a page only between equal cursors. After a failover under load, a
shard ends its read at another receipt than the others, and its cursor would never equal theirs again. So a cursor now has the number of
receipts before it and the last one's ID, and any page that covers that point serves it. The gateway also tells each shard when the next
round begins. In the simulation, 6 shards under traffic and after a failover cause 4 to 6 requests in 5 intervals.

A bank's last page has no next cursor. A new adapter method for one was planned. Keeping the last page's own cursor, and skipping what was seen,
works with released adapters unchanged. The price is that the last, partial page is transferred again in each round.

## Where a key is stopped

A receipt names an account, but a later payout may use its key for an account on any shard.

| Option | Why not, or why |
|---|---|
| A set in the ledger, as for a forced failover | It is on the heap, and an earlier system has millions of keys. |
| A row on every shard | 40 times the rows, and a shard cannot tell a sibling's receipt from a foreign one. |
| A row on the key's shard alone | It misses a payout that was accepted before the receipt was read. |
| **A row on the account's shard, and a claim on the key's shard** | Another account conflicts with the claim, and the same account meets the row. |

Two cases remained, both found by reasoning and now tests. The key may already be claimed by another account, so its shard notifies that account's.
And in a new cluster one shard may finish its reading while another still grants the old key. Refusing writes until the log is read would close that, but makes a new cluster depend on
the bank. Instead, a new shard that finds any receipt waits for all shards before its first send.

A later payout for the same payment could have been refused or left uncertain. It takes the receipt's result, which needs no operator and is also the import.

## Failures on the way

- The first version recorded the follower's findings as contradictions of whichever ledger was open. An earlier system's receipt then blocked a new cluster's sign-off.
- A cursor that the bank no longer accepts would have blocked sending for good after the next power cut. Probing the first page to recognize that was rejected, because a flaky
  bank would cause rereads of the whole log. The adapter says it explicitly.
- The cursor's record broke a scripted test that assumed that no record lies between two payouts.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The first start

A new cluster accepts payouts at once, and sends none until it has read the bank's whole receipt log. That needs no operator. If it takes
more than 5 s, `status` shows `receipt_log_unread`. The log may still hide payments of another system, so each shard
also waits for the bank's lag bound, 5 minutes by default, and reads the log again. The same holds when the provider changes. For an unused bank account, `assume_unused_bank` skips that wait. Afterwards the cluster reads the new part of the log every 10 s.

A cancellation during the wait stops its payouts for good, but they stay `pending`, because an earlier system may have paid them. A cancelled run reports them as `undecided`.
A cancellation by key, or a write-off, is recorded and gets 503 with the outcome `unknown`. Repeat the request after the wait to learn the result.
While the outbox is paused, the payouts stay `pending` after the wait too, until that repetition or the resume.
If the earlier system's payment of a cancelled key was declined or returned, the payout is owed, but `reissue` refuses it. Write it off, or pay it under a new key with `replaces`.

### `provider_request_bound_ms`

The provider's bound on a request's lifetime plus its receipt's delay, or 0 for none. After it, an uncertain payout is sent once more if a lookup and the log of the bank that got it both lack its key. An unexplained receipt on any shard stops these resends, because the bank may have altered a key. So they wait until every shard has read the log. **A provider that breaks the bound pays twice,** so set it only from a contract.
