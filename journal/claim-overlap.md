# Key claim and payout: in series or overlapped

## Problem

Keys are global, so a payout takes two commits on two shards: the claim, and then the payout. Each waits for a round trip
to the third site. That is nearly all of an acknowledgement's latency.

## The bound

Commit `8324647`, reverted by the next one, sends both at once and acknowledges when both have committed. No safe overlap
can be faster. `tools/simulate experiment claim-overlap` runs the production code in virtual time, with 8 shards and 2,400
single payouts a second. Milliseconds, median / p99, worst of three seeds:

| Client, primaries | Acknowledged, in series | Overlapped | First byte to the bank, in series | Overlapped |
|---|---|---|---|---|
| East, east | 33 / 50 | 17 / 32 | 76 / 103 | 59 / 83 |
| West, east | 173 / 190 | 87 / 103 | 181 / 208 | 94 / 118 |
| West, west | 129 / 144 | 65 / 76 | 293 / 363 | 226 / 291 |

Both write 2.2 log records a payout, so the overlap saves no work.

## What it breaks

The reply waits for the claim, but the payout is committed whether or not its claim wins.

- Without any fault: a key is used for one account, and a second later for an account on another shard. The client is
  told of the conflict, and the second payout is committed all the same (3 of 3 seeds). The checker stops there; the outbox
  would send it, and the bank would receive the key twice.
- `tools/simulate --count 200` fails 129 seeds: 105 with a key on two shards, 13 with a commit after a refusal, 4 with a
  payout that has no claim, and 7 with a read behind its token or outside its budget. Reads by key go through the claim,
  and rely on a payout never existing before it.

## What a safe overlap needs

This was designed, and not built. The payout is appended as provisional. It counts as committed once both records are
durable, and a third record, written after the acknowledgement, confirms or aborts it.

| Requirement | Cost |
|---|---|
| Nothing is sent before the claim is known | The outbox waits for the verdict. It could commit with the batch, so the time to the bank gains at most the 17 ms above. |
| The verdict is durable | A third record: 3.2 a payout instead of 2.2, or a compact list in one record. In both cases a third message from the router, and a second change of the row on all five nodes. |
| The router dies before the verdict | The primary claims the key itself on the other shard. Shards then call each other in normal operation; today they do so only after a forced failover. |
| A session reads its own write | The read arrives before the verdict is applied, so it waits for the commit that the acknowledgement skipped. |
| Another account's provisional row holds the key on the same shard | The rightful payout waits for that abort, or a key has several rows. |
| The gap ledger is exact | Its newest entries are provisional. Sign-off must ask their claim shards, which are failing over too after a region's loss. One shard that is down then holds up the sign-off of all the others. |

A narrower variant is safe and simple: when the key and the account hash to the same shard, one commit can hold both. That
is 1 payout in 40, and moves neither the median nor the p99, so it was not built either.

## Decision

The commits stay in series. The overlap would save 16 ms for clients in the primaries' region, and 86 ms for remote ones,
on a payment that the bank settles much later. It would add work for every payout, and make the ledger's sign-off, which is
the figure that matters, depend on other shards. If acknowledgement latency comes to matter more, this is the only change
that halves it without giving up the third site.
