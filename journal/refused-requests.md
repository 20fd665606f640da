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
