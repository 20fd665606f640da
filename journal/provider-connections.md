# Dead provider connections

## Problem

In 2 of 3 provider restarts, the [promise audit](promise-audit.md) saw a request of about 1,000 payouts end with
"Connection was closed" just after the restart, without a receipt. Those payouts need an operator. The suspects were a
stale pooled connection, and the fault proxy accepting connections for a dead provider.

## The audit's case

- The proxy is not involved: gateways dial the provider directly.
- The audit ran with `lost_request_probability` 0.01, whose effect is exactly that error without a receipt. The requests
  after a restart carry the backlog, so they are the only full ones, and the only losses large enough to be noticed.
- With the audit's other faults and without that one, on two shards at 800 payouts a second, every uncertain payout
  was in flight at a SIGKILL of the provider. None was sent after a restart:

| Adapter | Restarts under load | Uncertain | Created |
|---|---|---|---|
| Before this change | 6 | 314 | In the second of a kill, or the one before |
| After it | 21 | 1,487 | At most 310 ms before a kill |

So the likely cause is the injected loss. That is an inference: the audit's logs no longer exist, and two losses in three
restarts would be bad luck at 1%. A request that a dying provider has read cannot be told from one that it has processed, so
the payouts in flight stay uncertain under any design.

## The real defect

The suspicion was right for another fault. SIGKILL closes the provider's sockets, so the pool drops them. A power cycle, a
moved address or a partition sends nothing. Each idle connection then took one submission with it, and a partition took all
submissions until the probe timed out, after 3 s. A new connection proves little too: a dying server's kernel completes
handshakes. `HttpBankProviderTest` reproduces the silent restart on plain sockets, and the old adapter answers `Unknown`.

| Option | Why not |
|---|---|
| Treat a reset without a reply as unsent, as HTTP clients do | A guess. It pays twice when the provider dies after reading. |
| Drop all idle connections after one failure | Still loses the first request, and every request into a partition |
| Probe each connection before it is lent | A round trip for each request |
| `Expect: 100-continue` on every submission | The same round trip, during which the batch is exposed to a gateway's crash |
| **`Expect: 100-continue` on a connection without a reply in the last 250 ms** | Chosen |

The headers name no payout, so any failure before the body is a proof. That includes a 401, 413 or 503 in reply to the
headers. Submissions take the connection with the newest reply, so steady traffic pays no round trip; probes and reads take
the oldest. While a body waits for its 100, the adapter is not ready, so the gateway pulls nothing more, and in a partition the
primary turns to another gateway.

A provider that ignores the header costs one wait of 250 ms, and is not asked again. One that has sent a 100 gets no body
without one, until five waits in succession have timed out.

What remains uncertain: requests in flight, and those begun within 250 ms after a connection's last reply.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The HTTP API

Every call takes `Authorization: Bearer <token>`. A reply is JSON in UTF-8, UTF-16 or UTF-32, and may be compressed with gzip or deflate. A reply should have `Content-Length` or be chunked, so that a malformed last entry is not taken for a cut reply. A receipt is the submitted payout plus `receipt_id`, `result` (`paid`
or `declined`), `received_at` and, for a decline, an optional `code`. A return is a later entry of the log with its own
`receipt_id`, the `result` `returned`, the `returned_receipt_id` and a `code` such as `R02`. It should echo the payout, with the amount that came back.
A return with no other field counts as whole. Without a key, every shard must search all its payouts for it, and it raises `unexplained_receipts` until one has found its payout.

### Replies and connections

The adapter reads `/v1/limits` before its first probe, after a failed one, and every 5 minutes. A probe times out after 3 s and a read after 7 s. Both timeouts grow to 60 s while the bank is slow.

A 413 halves the request size. It leaves written payouts `uncertain` unless `not_processed_statuses` has it, so set
`max_payouts_per_request` for a bank that states no limit. If `not_processed_statuses` has it, the size doubles again every 10 minutes. Otherwise it stays until the gateway restarts. Interim replies such as 102 are skipped. A connection is closed after a reply
that is malformed, was not asked for, or names other keys.

| Reply | Size limit | Past it |
|---|---|---|
| To a submission | 64 KiB, and for each payout 2 KiB plus six times its stored size | The payouts are `uncertain` until a lookup finds their receipts. They are not sent again. |
| To a lookup | 12 MiB | It is repeated in parts of 100 keys. If those are too large as well, it fails and proves nothing. |
| A page of the log | 12 MiB | It is read again with 1,000 receipts, and then 100. If that is too large as well, the read fails. |

On a connection that has carried no reply in the last 250 ms, a submission has `Expect: 100-continue`, and its body waits
for status 100. A dead connection or a refusal of the headers then leaves nothing `uncertain`. The adapter stops sending
that header to a provider that answers 417, or ignores it twice. The first such request is sent again after its deadline.

The cluster stores a cursor of the log, and reads on from it every `receipt_log_interval_ms`, and after a restore. If the bank answers an old cursor
with 400, 410 or 422, the log is read again from its start. Another adapter reports that with `ReadResult.Failed.CURSOR_REJECTED`.
