# Forced failover: writes in flight, invalid receipts and the claim rebuild

A forced failover discards an unknown range of the log. These defects concerned what the shard does before it has learned
what it can about that range.

## A write in flight was created again

The [promise audit](promise-audit.md) raised six flags in a forced run.

| Flags | Observation | Verdict |
|---|---|---|
| 1 | A write in progress at the kill got a second 201 after the forced promotion. | A bug. |
| 3 | A batch repeated a key, and its first item got `token_lost`. | Correct. The session had seen the unknown range, and the audit's check expected only 503 as a refusal. |
| 2 | The same, and the second item got `idempotency_conflict`. | Allowed. The first item's claim precedes the token check of its payout, and a claim is permanent. |

The audit's record was not kept, so the last five are judged from its description and from the code.

New claims were refused until the rebuild, and that was taken to stop all writes. It does not stop a write that already has
its claim, or whose claim is on a shard that was not forced. A scripted test loses east between the claim and the write of a
key that the bank has paid in the unknown range:

| Write in flight | Before | After |
|---|---|---|
| The same content | 201, and the payout was on the primary instead of in the ledger. | 503, and then a replay of the reconstructed entry. |
| Another amount | 201. The key then belonged to the new content, so the paid payout could not enter the ledger. | 503, and then 409. The ledger has the paid payout. |

The outbox is paused until the sign-off, so P2 held. But the second case loses an acknowledged payout of which the bank has
a receipt. The simulation's audit had an excuse for exactly this result, which is removed.

The primary now refuses writes for as long as it refuses claims. Refusing only keys without a payout would keep replays
working, but a replay needs its claim first, which is refused too when all shards are forced.

## An invalid receipt blocked the sign-off for good

One record that the adapter could not read failed its page, and the scan of the provider's log retried that page forever.

| Option | Verdict |
|---|---|
| Skip the record | Its payout looks unsent, and is paid twice. |
| Let an operator waive the whole scan | The same, for every later page. |
| Report it as a contradiction | Chosen. The scan ends, the sign-off is blocked with an explanation, and `settle-contradictions` lifts that. |

A contradiction made a known payout `uncertain`, but did nothing for a key without a payout, which the next payroll run
would have sent again. The forced ledger now keeps such keys, and a later payout with one starts `uncertain`. The account of
an invalid record cannot be trusted, so every forced shard gets it. In a
lookup an invalid record is ignored, except that it prevents the proof by the provider's bound.

The first version had two bugs, because its test had one shard and one failover. A model's review found that the forced scan routed an
invalid record by its empty account, so all shards but one ignored it and sent the payout again (`63f5481`). Invalid receipts
were then added to the random runs, where seeds 304339 and 304889 showed that a later primary listed the settled contradictions
again in its own ledger. They now stay in the open forced ledger.

A record without a key, an account, a currency or a positive amount had been read as valid, and would have become a payout.

## An invalid receipt that does not identify its payout

A record without a key was a contradiction that withheld nothing. Its explanation told the operator to ask the bank, but no
action could use the answer, because a pending payout cannot be resolved. A test that settled it got a second arrival. An
invalid receipt of a replacement had the same gap: its own key was withheld, and the payout that it replaces was sent.

| Option | Verdict |
|---|---|
| Make every pending payout of every forced shard uncertain | One bad record costs the manual resolution of a whole backlog, and a lost key is still sent by the next payroll run. |
| Withhold by the record's account or amount | Those fields come from the same damaged record. |
| A blocker that only a list of keys lifts | Chosen. `withhold_keys` may be empty, but must be given, and is recorded with who and why. |

A key that no payout can have, such as one with a control character, counts as unreadable. It had been taken as the key of a lost
payout, so the real one was not withheld.

The list lifts the blocker only if the operator has reviewed every contradiction, so a delayed settlement covers no later
one. The record carries `needs_keys`, instead of the state machine inferring it from an empty key, so that an older log
replays as it did.

## A lost chain of replacements

B replaces A, C replaces B, and only C is paid. If the unknown range holds B and both cancellations, C's receipt names B,
and nothing names A. A was sent after the sign-off, or when a payroll run submitted it again. Both were reproduced.

| Option | Verdict |
|---|---|
| Send the chain's first key to the bank | Exact, but only if the bank accepts and echoes a field that the client never sent. Earlier receipts lack it, so it needs a fallback anyway. Not built. |
| Require `replaces` to name the first key | Changes the API, where a cancelled payout is replaced once. |
| Make the account's pending payouts uncertain | Misses an A that was lost too, and is submitted again. |
| Withhold payouts of the same amount | A replacement may change the amount. |
| Withhold the account until an operator releases it | Chosen. A chain stays in one account, so the rule needs nothing from the bank. |

The rule is checked when a batch is applied, which covers present, later and released payouts in one place and reads no
account's history. Without a withheld account it costs one `isEmpty` for each member. A lost B cannot be told from a lost
first payout, so a chain of two withholds its account too. The price is that the account's other payouts become uncertain
until the release, and must then be cancelled and replaced.

With chains in the random runs, seed 401419 of `1fd65a6` sent B's key after all. B's claim was lost too, a client used the key for
another account, and that account's shard did not withhold it. It was another worker's payout, but the guarantee says that the
key is never sent. A receipt now also restores the claim of the key that it replaces, so that request is a conflict. A's key,
which no receipt names, can still be used by another account, like any key that is lost without a trace. The bank's check had
forbidden that as well, and now allows it.

## The claim rebuild

Each forced shard read the position index of every shard in turn, 20,000 entries in one task on the event loop. With 400
shards, every primary read its index 400 times. A scan also ended only at an empty page, which a busy shard may never return.

| Option | Verdict |
|---|---|
| An index by claim shard | A write for every payout, for the sake of a path that may never run. |
| A partitioned copy in memory, built on demand | It grows with the history: some 600 MB for 7.5 million keys. |
| Only the payouts without a receipt, since the provider's log restores the other claims | All claims would depend on the provider keeping its log forever. |
| One scan that the forced shards share | Chosen. |

A page holds the keys of all claim shards, and three pages are cached. The lowest requested position goes first, so whenever
the server is the bottleneck, the scans behind catch up and merge. A task reads 1,000 index entries or answers one request,
of about 500 keys. A scan ends at the position that was applied when its request arrived, which is after its fence.

`tools/simulate experiment claim-rebuild --shards 400 --payouts 200000`, one run each, with every new primary in one site:

| Rebuild | Virtual time | Pages | The simulator's wall time, on a busy machine |
|---|---|---|---|
| One shard after another (`5390eaf`) | 4,660 ms | 319,200 | 73 s |
| All 400 at once | | | Out of memory at 4 GB: 800,000 requests at once, and 2,000 connections for each real node |
| 64 at a time, with shared pages | 945 ms | 450,606 | 45 s |

There are more pages, probably because the fences of other shards move the end past a cached page. Computation takes no
virtual time, so the gain in the first column is that of the parallel requests alone. The gain of the sharing under CPU load
has not been measured.

## Operators' requests ignored the session token

Listings and actions merged their position into the token without checking it, so a session that had seen the unknown range
was shown the older state without an error. The primary now checks the token after it has confirmed its epoch. The CLI and
the SDK send no token with these requests, so a lost token cannot keep an operator from completing the failover.
`ContradictionIT` covers this on real processes, with a planted receipt that blocks the sign-off until it is settled.
