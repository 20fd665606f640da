# The HTTP API and the console

## Problem

The routers must answer 200,000 single reads a second at a low CPU cost, take batches of 10,000 on the same threads,
stay within a capped heap, and give operators lists across shards that never hide a missing one.

All figures are from one 32-core machine that other work held at a load average of 60 to 210. CPU times are therefore
high and wall times much too high. They show proportions, and are not headline results.

## The hot path

Each Vert.x event loop has its own `Router`, so a request never changes threads. Routing compares a prefix and a suffix
in a list that starts with the busiest operations. JSON is read and written with Jackson's streaming API. Vert.x Web and
data binding were not built for comparison.

| Step | Thread CPU time, three rounds after warm-up |
|---|---|
| Check a bearer token: SHA-256 and one map lookup | 131 to 140 ns |
| Write one time with a digit template | 77 to 83 ns |
| The same with `Instant.toString` | 115 to 136 ns |
| Parse a payout's body and write its whole reply | 1.5 to 1.7 µs |

- A cache of verified tokens for each connection was planned and dropped. It could save 0.1 µs, and would need its own
  invalidation for revocation.
- I guessed that the JDK's time formatting was several times slower. It is 1.6 times slower, which is 6% of a payout's
  JSON. The template stays, also because the console sorts times as strings and needs a fixed width.

With `wrk -t1 -c128` against one loop, in three alternating runs of 5 s, the loop's thread used:

| Request | User, µs | System, µs |
|---|---|---|
| `GET /v1/credential`: HTTP, token check and metrics, no node | 6.8 to 9.7 | 10.7 to 13.0 |
| `GET /v1/payouts/{key}?account_id=…&max_staleness_ms=5000`, 100,000 keys | 23.3 to 27.8 | 17.3 to 18.0 |

A second series, at a load average of about 60 and with one shard, was no better: 10.0 to 10.9 µs and 13.7 to 15.8 µs
without a node, and 24.7 to 34.5 µs and 19.4 to 21.5 µs for the read.

So JSON and the token check are under 2 µs of more than 40, and faster JSON would gain little. The socket calls, Netty's
HTTP codec and the router's exchange with the node are the rest. A flight recording had only 88 samples, too few to
divide that rest. This needs repeating on an idle machine.

## Large requests

A batch is parsed and answered 250 items at a time, and the loop polls its sockets between slices. The next slice of a
reply is written when the socket has taken the last. While three clients sent batches of 10,000 to one loop, a fourth
connection's small requests had a median of 0.11 ms, a 99th percentile of 10 ms and a maximum of 33 ms (one run of
15 s). The unsliced form was not measured.

The heap is bounded in two parts. Only HTTP/1.1 is served, so a connection has one request in progress, and the
connection limit bounds all small requests without any accounting. Large ones reserve from a shared budget: a body by
its `Content-Length`, before any byte arrives. Small requests are exempt, so that batches cannot lock an operator out.

Reading Vert.x's source and my first version showed three holes:

- Vert.x takes the next pipelined request once a reply is queued, not sent. A client that never reads could queue replies
  without bound. The dispatcher now waits for the write queue to drain.
- A reservation was released when the reply was queued. It is now held until the socket has taken it.
- The estimate of 1 KiB an item is an eighth of the largest payout. Reserving the worst case would allow only about six
  pages of 10,000 at once, so the excess is reserved when the payouts arrive from the nodes. For a lookup, they are in
  the heap before that check. That short excess is not bounded here.

## Lists across shards

A cursor is a shard and a log position, which a failover preserves. An unavailable shard fails the request unless the
caller asks for a partial list. The opposite default was rejected: a script that ignores `unavailable_shards` would
conclude that no payout is uncertain. The first page asks up to 64 shards at once for 100 items each, because such lists
are mostly empty and each shard costs a freshness round.

A mistyped URL is `unknown_path` and not `not_found`, so that no client takes it for the answer that a payout does not
exist. A failover's reply waits for the ledger's `promoted_at`, and not only for a new primary, because the gateways
are fenced in between.

## Incident IDs

Shards fail over independently, and store no common record of the event.

| Option | Result |
|---|---|
| A fixed time bucket | Not built. It splits any event that crosses a boundary. |
| An incident record in ZooKeeper | Not built. It would add shared state to the failover path, for display only. |
| Chain failovers within 10 s, and start a new incident where a shard repeats | Built, and failed in the browser test. Shard 0 had failed over seconds before the region was lost. Shard 1's ledger joined that earlier incident, and shard 0's began a new one. |
| Chain by cause, and split at the longest interval between a shard's two ledgers | Chosen. |

A shard occurs once in an incident, so a payout that two failovers lost is not counted twice in its totals. The ID can
change while a shard is unavailable, so the console links to an incident by one of its ledgers.

## The console

It is plain ES modules. Text enters the DOM only as text nodes, and the content security policy enforces that with
Trusted Types. Sums use the API's decimal strings and `BigInt`, because `JSON.parse` rounds integers above 2^53.

Counts come from the ledgers' totals, the table holds 25 rows, and search uses the key and account indexes, so none of
them grows with the ledger. With a real ledger of 694,581 entries, across 70 ms of site latency, one run each:

| Action | Time |
|---|---|
| Open the incident, until its first rows show | 1.7 s |
| Search by key, by account | 1.2 s, 0.6 s |
| One API page of 100 entries; of 10,000 (six runs) | 0.13 to 0.15 s; 0.9 to 3.7 s |
| Export all entries as CSV, 95 MB | 118 s |

The plan was 2 million entries on two shards. With the default node heap, the failovers of those shards did not settle
at about 690,000 entries each, so 2 million were shown only later, with larger heaps. [client-tools.md](client-tools.md) has that run, and the export that replaced this one.

That run found two faults in the console. While no primary answered, the overview showed 0 uncertain payouts instead of
"unknown". After chained failovers, it promised that one sign-off resumes paying, although the shard had open ledgers
in other incidents.

## A test that was wrong

The first incident test kept payouts unsent by stopping every gateway, destroyed east, and expected 1,240 reconstructed
entries once nothing blocked sign-off. It found 0: with no gateway, reconciliation could read no receipt, and the entries
were reconstructed seconds later. Nothing promises more than that. The test now pauses the outboxes instead, with the
same counts and timeouts. A region loss without gateways belongs to the fault tests.

## A shard's status was half a second old

`GET /v1/shards` showed what the router had last polled, which is up to 0.5 s old, or 2 s with 400 shards. A real-process
test paid 1,000 payouts while the standby was stalled, and then read 696 for `payouts_at_risk`. It had passed while a
payroll took longer than a poll. `failover` shows the expected gap from the same status before it asks, so it should not be low.
The router now asks each primary when the request arrives. That costs a round trip, and up to 1.5 s once after a death.

## An action just after a primary's death

An action is never resent, because it may have been committed. So one that went to a dead primary, in the 1.5 s before the
router noticed, timed out with an unknown outcome. A simulation test met that when an unrelated change moved its
timing. The router now reads the primary's position first, which it may repeat, and sends the action to the node that
answered. That adds a round trip to the primary and one to a witness for each request, which may have 10,000 actions.

The first version of both changes promised too much, as the [audit](promise-audit.md) found:

- An older message from a partitioned primary made it look reachable after the 1.5 s, with its old counts. The timeout now
  marks it as silent.
- A resume whose read of the position is delayed sees a later pause, and then undoes it. Its caller is still waiting, so the
  history is linearizable, and the promise now covers only answered requests. Comparing the age of the last action with
  the request's was rejected: across regions, it also refuses a resume that promptly follows an acknowledged pause.
  That was later solved, and the promise restored: [delayed-operator-requests.md](delayed-operator-requests.md).

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Exports

| `GET` | Payouts | Filters |
|---|---|---|
| `/v1/gap-ledgers/{id}/export` | Of one ledger | `status`, `state` |
| `/v1/incidents/{id}/export` | Of the ledgers with this `incident_id` | `status`, `state`, `key_or_account` |
| `/v1/payout-export` | All | `shard`, `state`, `pay_run_id`, `owed=true`, `conflict=true` |

Each streams one file, with `format=csv` (the default) or `format=jsonl`. The commands and the console download these.
A ledger's filter reads an index when all its matches are unpaid, and otherwise every entry.
While such a scan finds no match, a byte every 10 s keeps the connection open, for at least 40 minutes. So JSON Lines may begin with spaces.
After the payouts come the totals, and a last line with the SHA-256 digest of all lines before it. In CSV those rows start
with `#`, and text that a spreadsheet might read as a formula, a number or a date starts with an apostrophe. JSON Lines is exact.

An export is not a snapshot: its totals are those of its rows, and its `Session-Token` covers only its start. It waits 45 s
for a shard that fails over. After a longer failure the connection closes, and **a file without the digest line is incomplete**.

### Limits

| Limit | Value |
|---|---|
| Body | 16 MiB for a batch, lookup or bulk resolution, otherwise 64 KiB |
| Items in a batch, lookup, bulk resolution or page | 10,000 |
| JSON nesting | 8 levels |
| Request line, headers | 12 KiB, 20 KiB |
| Key, account ID, routing and account number, holder name | 255, 64, 64 and 255 characters, without control characters |
| `reference`, `metadata` | 500 characters; 50 entries of 64 and 500 characters |
| One payout | 8 KiB of UTF-8 in all. A replacement's two keys do not count. |
| Connections of a router | One for each 128 KiB of its heap (16,384 with the default 2 GiB), and at most 50,000 or half its file descriptor limit. A further one replaces the oldest without a credential, or else is closed. |
| A request's body | Must arrive within 60 s |
| A connection that is idle, or has sent no valid credential | Closed after 60 s |
| Large requests in progress | A quarter of the heap, counting 3 times the body and 1 KiB an item, or more for large payouts. Further ones get `overloaded`. Each must end within 60 s, except an export, which counts 16 MiB and must make progress in that time. |

A request with a body under 5 KiB and at most 100 items of usual size does not count as large.

### Metrics

| Metric | Meaning |
|---|---|
| `payoutdb_http_requests_seconds` | Histogram by `operation` and `status`. A batch is 200 also if its items fail. |
| `payoutdb_http_connections`, `payoutdb_http_connections_refused_total` | Open connections, and those closed at the limit |
| `payoutdb_http_buffered_bytes` | The heap that large requests have reserved |
| `payoutdb_http_credentials` | Valid credentials. It is 0 while the file is unreadable. |
