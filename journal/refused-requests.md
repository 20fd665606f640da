# Refused requests

## Problem

A bank may answer 429 to a request that it has processed, so a written request's keys are [looked up](real-banks.md) before a resend.
The gateway that got the refusal did that, from its memory. Two faults followed.

- **Its loss left the refused payouts uncertain.** A throttled gateway stops pulling, so the others take over in turn, and the one in the
  primary's region soon holds refusals too. The [promise audit](promise-audit.md) lost that region, and 782 payouts needed an operator.
  Seeds 23384 and 99514 showed the same after an orderly stop, and the simulation had been taught to excuse it.
  Seed 511158 at `1ccdbda` is one more: the lookups lagged or failed during the stop.
- **The stop after a false refusal ended with the process,** and never reached the other gateways. A bank that refuses falsely, and whose
  lookups sometimes lag, could then be paid twice although the cluster had seen the evidence.

## Options

| Option | Result |
|---|---|
| Store refusals on the gateway's disk | Not built. It covers a restart, but not the region's loss. |
| The gateway verifies, and another takes over if it is silent | Not built. Two verifiers race: one releases the batch, its payouts are paid, and the other takes those receipts for a false refusal. With a durable stop, that false alarm would stop the whole cluster's resends. |
| **The primary commits the refusal, and verifies it through any gateway** | Only the primary knows whether the batch is still open, so only it can judge a receipt. The gateway's check is deleted. |

One refused request can hold batches of 40 shards, which would be 40 lookups at a bank that is already throttling. So the gateway lets such
lookups wait 200 ms, and merges them.

## The stop

It is one number in each shard's state: the `refusal_trust_version` under which a false refusal was seen. Gateways remember the highest
that any shard has sent, and put it into their pulls and lookup replies, so every shard commits it. A maximum needs no order, and
survives the loss of all gateways and of the shard that found it.

An operator ends the stop by raising the setting, which two witnesses must agree on. We considered an operator's action on each shard
instead. A shard that missed the action would then spread the stop again, so it would have needed a version too, and a new endpoint.

A refused batch that precedes a forced failover is released without a lookup. The lost log may have resent its payouts, so receipts prove no
false refusal there, and the ledger's own reading of the bank's log has already settled those that arrived.

## The region's loss again

On a local shard at 2,000 payouts a second, the bank throttled half of all requests, and only the gateway in the primary's region ran. It had 1,400
payouts uncertain when we destroyed that region and started the other gateways. 20 s later none was, and each of 186,400 payouts had arrived once. That is one run.

## What failed

- **Judging a rejection at once.** The gateway counts a rejection against the bank only if no other request was answered meanwhile.
  "Meanwhile" had silently included the second of the lookup. Without it, three unacceptable payouts opened all three circuit breakers, and were
  still being retried after 190 s. The judgement now waits for the same delay.
- **Asking the first gateway in the order of precedence.** One that had just lost the bank still counted as pulling, and held the lookup for 3 s.
- **Committing a pull's version before the new primary had applied its tail.** Seed 127 broke that phase's invariant.

## What remains

A refusal is lost if its gateway dies within the report's way and commit, together with or without the primary. The first false refusal
whose receipts lag by more than the [lag bound](bugs/overtaken-false-refusal-pays-twice.md) can still pay twice, unless a control key shows the lag.

## The request bound and 0.3.0

A batch of 0.3.0 names no provider, so it is attributed to the first one in force. If `provider.url` changed with the upgrade, the new bank's empty
answers would have proved it unsent under `provider_request_bound_ms`. No stored data can tell whether the URL changed, so the bound now
never applies to such a batch. Those payouts need an operator, as they do without the bound.

## The wait across a failover

One 429 delayed its payouts by 301 s, and each failover began that wait again.

| Option | Result |
|---|---|
| Count from the timestamp of the refusal's record | It needs no memory, but a successor whose clock is ahead would resend early, and could pay twice. |
| The primary commits the time that has passed | One more record for each refusal and interval. |
| **Every node notes on its monotonic clock when it first applied the refusal** | Chosen. It can only be late. |

A restarted node, or one that lacked the record, waits in full. A first version scanned the open batches at most once a second, after a record. An idle follower then never saw the refusal, and the test failed.

Lowering `receipt_lag_bound_ms` was the only way to shorten the wait, and it also shortened the wait after a restore. `refusal_lag_bound_ms` is therefore separate, and is a value in force.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Refused requests

A bank or its proxy may answer 429 although it has processed the request. So written payouts are sent again only after their refusal is verified:

1. The gateway reports the refusal, and each shard with payouts in that request commits it. It therefore survives a failover and the gateway's loss.
2. After `refusal_lookup_delay_ms`, the primary looks the keys up through any gateway. As a control, it adds the newest keys that the bank has accepted.
3. The payouts return to the outbox if only the control keys have receipts, in a lookup that began at least the lag bound after the bank next accepted a request, or after they became `uncertain`.

**Each refusal therefore delays its payouts by the lag bound,** 5 minutes by default. If the bank's contract states a shorter time for refused requests, set `refusal_lag_bound_ms`.
A new primary continues the wait from when it received the refusal, and a restarted one starts it again. Other payouts go on. To avoid throttling,
set `max_requests_per_second` for a bank that states no limit. A shard sends only one payout a second while the bank has refused `max_in_flight_payouts` of its payouts and accepted none since.

During the wait the payouts stay `pending`, but cannot be cancelled one by one. `status` notes `refusal_unverified` with the remaining time. If the bank accepts no request within `min_bank_outage_ms` of the refusal,
it may be down. The payouts then show as `uncertain`, without an alarm, so that nobody delivers them by other means just before the resend. They also do so while a lookup is late.
They need an operator only if lookups omit a control key for about ten minutes.

If a lookup finds a receipt for a refused payout, the refusal was false, unless the receipt can be a manual delivery: it lacks the cluster's origin tag, or at a bank without tags, an outage or a pause has followed the refusal.
After a false refusal, `status` reports `bank_processed_refused_request`, and every shard leaves refused payouts `uncertain` from then on. After three refusals in succession, it sends one payout a second until the bank accepts one.
No restart undoes that. Once the cause is corrected, set `refusal_trust_version` in the topology files to the number that `status` gives.

A restore can lose that finding. So after a restore, refused payouts stay `pending` with the condition `refusals_unconfirmed`, until you run `payoutdb configuration confirm refusals=trusted --all`.
