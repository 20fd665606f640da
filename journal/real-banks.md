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

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A failing bank

Each lost request leaves payouts uncertain, so the cluster sends less while the bank fails. Bank provider has the thresholds.

| Mechanism | Purpose | Code |
|---|---|---|
| Proof of identity | Lets a gateway use only a server that returns a known receipt | `gateway.BankProof` |
| Outage guard | Holds the payouts that were pending during an outage or a pause, until the bank's log is read | `outbox.OutageGuard` |
| Circuit breaker | Limits a gateway's unanswered payouts, and tests a failing bank with one payout at a time | `gateway.CircuitBreaker` |
| Batch size limit | Shrinks a shard's batches, so that the next gateway does not repeat the loss | `outbox.BatchSizeLimit` |
| Refusal check | Commits a refusal, and looks up its keys before they are sent again | `outbox.RefusalVerifier` |

### When the bank fails

Each gateway reports a condition for the subject `bank` in `status`, with the bank's last error where there is one.

| The bank | The gateway | Condition |
|---|---|---|
| Is unreachable, refuses the token, or fails the probe | Sends nothing, so payouts stay `pending`. It reconnects within 10 s, and repeats a failed probe within 30 s. | `bank_unavailable` |
| Loses requests, or answers with errors | Opens its circuit breaker after 3 failures in succession, or 8 of the last 32. It then sends one payout after a delay that grows from 0.5 to 30 s. After each answer, it may send 8 times as many. | `bank_circuit_open` |
| Is slow | Waits 120 s for an answer. Meanwhile the payouts show as `uncertain`. | `bank_slow` |
| Throttles | Sends no request before `Retry-After`, in seconds or as a date, up to 24 h. Without that header it lowers its rate. A 429 to a read of the log delays only those reads. | `bank_throttling` |

An outage can leave the payouts in flight `uncertain`. A gateway starts with a limit of 5,000 payouts in flight, and raises it to at most
`max_in_flight_payouts` while the bank answers. A shard whose requests fail also limits itself to single payouts, so the next gateway does not repeat the loss. If the bank accepts requests and never answers, each gateway can reach its limit.
That limit and `Retry-After` continue to apply after a change of the token, or to another URL of the same bank.

An idle cluster reads the bank's log 360 times an hour (`receipt_log_interval_ms`), and each gateway sends 12 probes an hour, of two requests each.

### Matching receipts

A receipt matches its payout if both have the same key, account, amount, currency, routing number, account number and `replaces`. Bank
numbers may differ in case, spaces, hyphens, dots and slashes. The name, `reference`, `metadata` and unknown fields are ignored, also if they have
invalid UTF-8 or invalid escapes. The currency may be in lower case. An unresolved entry of release 0.3.0 has no bank numbers to compare. After a restore, its origin tag identifies its receipt.

Asterisks may hide a part of a bank number, as in `****6789`. The visible characters must then match. A payout that is rebuilt from such a receipt has no whole destination, so it cannot be reissued:
pay a replacement with the bank numbers instead.

An entry with an unreadable identifier, amount or `result` is invalid, and so is one with broken JSON structure, such as an unescaped quote in a name. It becomes a conflict of its payout, or
an unexplained receipt, and the other entries are read as usual. After a restore or a forced failover, an entry whose currency, amount or `replaces` no
payout can have is invalid too.
