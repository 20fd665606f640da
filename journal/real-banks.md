# Banks that fail, refuse and rewrite

## The problem

Release 0.3.0 assumed a bank like the simulated one. Model-run checks against mock banks found these faults:

| The bank | 0.3.0 | Now |
|---|---|---|
| Loses every submission for 20 s, with a backlog of 200,000 | 105,000 uncertain | 5,027 |
| Answers 422 to every submission of 20,000, for 60 s | 20,000 uncertain | 5,029 |
| Logs a request of a payroll of 50, and answers 429 three times | Each key arrived 4 times | Each arrived once |
| Is not used | 21,600 requests an hour | 27 requests in the first 200 s, the start included |

Each is one run of one shard with three gateways, on a busy shared machine.

## The circuit breaker

Counting failures is not enough, because a bank that hangs reports none for a long time. The loss is whatever is in flight, so the
breaker is a congestion window in payouts. Libraries such as Resilience4j count calls and have no request size, and here the probe must be one payout.

| Option | Result |
|---|---|
| An initial window of 3,000 | It held batches back at 100 requests/s and 40 ms. The time from pull to write was 65 ms where `GatewayLoadTest` allows 49 ms, which widens the loss at a crash. |
| An initial window of 5,000 | Chosen. That test passes unchanged. |
| Close the circuit after one good probe | Not built. A bank that fails half of its requests would get a full window after every second probe. Growth by a factor of 8 needs five answers in succession. |
| A breaker in the gateway alone | A primary turns to the next gateway when one stops pulling, and that one starts with a full window. So the primary shrinks its batches too. |
| The primary only shrinks its batches | Wrong guess. The next gateway sent many requests of one payout before the first timed out, and `BankBehaviorTest` lost more than its limit of 50 of 200. The primary now forms one probe a second. |

Each failed probe leaves one payout uncertain. The probe endpoint cannot replace it, because it answered throughout both outages above.

## Refusals

Treating every 429 after the body as unknown is safe, but makes ordinary throttling need an operator. A proxy that buffers
requests sends 100 by itself, so `Expect` does not help. We look the keys up instead.

An empty lookup proves nothing while receipts lag. So it waits 1 s, and carries the newest answered key as a control. Under load
that key is younger than the refused request, which proves that the lookup is current. On an idle gateway only the delay protects.

The pulls stay unattested during the check. A long `Retry-After` therefore shows their payouts as uncertain, and a gateway's death in that
time leaves them so. A log record for "refused, not yet checked" would remove both costs. It was not built.

## One bad payout

Sending halves of a rejected request from the gateway would write a pull twice, after its deadline, which the fence forbids. Halving the
gateway's request size would slow every shard for ten rounds of lookups. So the gateway remembers the rejected payouts, and pulls their
shard in tenths while other batches flow. It cannot mark the last one declined, because only a receipt may say that.

## Interim replies

Vert.x 5.2.3 takes a 102 for the final reply, and then gives each reply to the next request. A Netty handler ahead of it drops interim
replies. It needs an internal class of Vert.x, so `HttpRepliesTest` must pass after every upgrade of that library.

## The payment hash

It could be computed from the body when a receipt arrives, which saves 19 bytes a payout. But the body is missing exactly when the hash matters,
in evidence-only mode, and one rule for all records is simpler. So every new record stores it. Its CPU cost was not measured.

A forced failover rebuilds a payout from the echo, so a client's retry with metadata has another request hash. We first accepted any retry
with the same payment hash. Seeds 109 and 179 then acknowledged a request with a changed reference. The references must now agree too.
