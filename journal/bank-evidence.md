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
