# The SDK and the client commands

The present figures are in docs/performance.md. This file goes from the first version to them.

## The first version

These figures: a local cluster of 2 shards with injected latency, on a 32-core machine that other work shared (the load
average is given). Command times are wall times with `-Xmx256m`, and include about 2 s of JVM start. The large files have
random accounts and amounts in three currencies, written as `"1,234.50"`. Single runs, unless several figures are given.

| Command | Small | Large | Load |
|---|---|---|---|
| `pay FILE --dry-run` | | 1,000,000 rows: 8.2 s | 26 |
| `pay FILE` | | 1,000,000 rows: 49.7 s, sending 29,000 rows/s until a failover | 23 |
| `pay FILE` after SIGKILL | | 200,000 rows: 8.7 s; 84,000 replayed, 116,000 new; no temporary file left | 31 |
| `audit`, primaries in the router's region | empty: 2.7 s | 1,250,109 payouts: 26.3 s (47,500/s); 48.6 s and 35.6 s at load 80 | 22 |
| `audit`, one primary in the other region | | 1,000,008 payouts: 63.0 s, 56.7 s | 36 |
| `status` | 2.4 s | 1,000,008 payouts: 3.2 s | 35 |
| `ledger list`, `ledger show latest` | | 200,000 entries: 2.3 s, 3.2 s | 31 |
| `ledger sign-off latest` | 482 entries: 2.2 s | 200,000 entries: 2.5 s | 34, 26 |
| `ledger export` | | 200,000 entries: see below | |
| `failover --all --yes` | | gaps of 99,783 and 100,217: 11.7 s. The announced gap of shard 1 was exact. | 30 |
| `switchover` | 4.1 s, 2.2 s | | 34, 24 |
| SDK `submitPayout`, `submitPayouts` | 40 ms each | 50,000 from one thread: 5.2 s | 23 |
| SDK `findPayout`, `lookUpPayouts` | 9 ms each | 50,000: 1.4 s | 23 |
| SDK `listAccountPayouts` | | 16,669: 0.5 s | 23 |

Not timed: `uncertain` on a large input, and anything on more than 2 shards.

### Its worst gap: listing a shard was serial

The audit's goal is 100,000 payouts/s, and it reached 47,500/s. The first guess, that the provider's single cursor is the
limit, was wrong: with curl, 10,000 receipts took 0.05 s. 10,000 payouts of one shard took 0.27 s through the router of the
primary's region, and 1.0 s across regions, because a primary lists 2,000 in one round trip and the next cursor comes with
the reply. So the rate is at most 36,000/s or 10,000/s **for each shard**, and only more shards add to it. The audit reads up
to 23 shards at once, in pages of 2,000, which take a fifth of the memory. Reading ranges of one shard in parallel needs
position bounds in the API, which it did not have.

The export read an incident's ledgers one after another. It then read 16 at once, and kept the later ones in temporary
files, so that the digest was the same. With two ledgers, alternately:

| Primaries | Serial | Parallel | Load |
|---|---|---|---|
| In the other region | 21.1 s, 19.9 s | 18.0 s, 15.7 s | 66 to 70 |
| In the router's region | 7.7 s, 13.4 s, 20.7 s | 8.2 s, 17.9 s, 19.6 s | rising from 22 to 73 |

The expected factor of 2 did not show on the overloaded machine, and the second row shows no gain at all.

### Failures

- The first run of a million rows met a failover that nobody had injected: a primary completed no heartbeat for 1.4 s, at about
  440,000 payouts. The cause was not found. The job finished with 1,000,000 new rows, and the audit balanced.
- FastCSV refuses `allowExtraCharsAfterClosingQuote` together with `trimWhitespacesAroundQuotes`. The header search now treats a
  syntax error as a wrong separator.

## Ranges of positions

A page costs a round trip to the primary, one from there to a witness, and about 12 µs of the primary's loop for each payout
(6 CPU-seconds for 500,000). So one shard can list at most about 80,000/s, and a serial reader waited for more than half of the time.

| Option | Result |
|---|---|
| The router fills a page of 10,000 from five requests at once | Not built. Fetching, writing and parsing a page stay serial, because the cursor comes last. The estimate was 75,000/s for a shard, and 40,000/s across regions. |
| `after_position` and `through_position` in the API, and 6 readers for each shard | Chosen. |

Ranges are sized by the shard's positions for each payout, and not by a constant: claims and receipts have positions too, and one
gap of 9,024 positions had 1,022 payouts. The first and the last range are open, so a stale position costs only speed.

Old and new commands ran alternately against the same cluster, with primaries in the router's region:

| `audit` | Serial | New | Cores, load |
|---|---|---|---|
| 1 million payouts, ranges alone | 22.1 s, 23.0 s | 12.3 s, 15.9 s | 22 shared, 18 to 25 |
| 2 million, also with the time parser and the collector below | 46.1 s, 43.9 s, 34.1 s | 19.6 s, 26.6 s, 20.7 s | 10 shared, 36 to 57 |

`Instant.parse` was a third of the client's JSON decoding in a profile, and 18% of all its samples. The SDK now reads the routers'
fixed-width form directly. Its gain was not timed by itself.

4.1 million payouts after the loss of east took 78 s. The first 4 million were read in about 44 s. Then the count stood still for
over 10 s, probably while the nodes skipped the index entries of 1.9 million recovered bodies. With `-Xmx256m`, 4 million took 89 s and
436 MB. 30 million were not run.

**The cost.** During 3,000 payouts/s, the median write went from 35 ms to between 144 and 178 ms while the audit read, and the 99th
percentile from about 45 ms to 305 ms at worst. The likely cause is that the six pages of a shard are confirmed together, and listed in one turn of its loop. The primary
now lists one page in each turn, because 32 at once caused a false failover on separate machines. One run after that, at a load of 53,
had medians of about 70 ms before the audit and 105 to 185 ms during it, so most of the cost remains. The other figures here precede that change.

### The audit did not end under load

The first audit of a real cluster during a payroll followed the new payouts for 94 s, and ended only after the payroll had. The fakes of
the unit test could not show that. A node's page ends at the last closed page of its position index, so under steady writes there was
always a next page. This was true of every list of payouts. A list now ends at the applied position of its first page, which the cursor
carries, and the audit divides what arrived during one round of ranges in the next. Afterwards it balanced 2,355,993 payouts in 26.5 s,
while the load went on. The provider's log has no such bound, so an audit still needs to read it faster than it grows.

Each of the four planted differences is now found on real processes, in `IncidentIT`.

## One export, in the router

The CLI and the console each had their own export. The console's had other columns and escaping, no totals and no digest, and took 118 s
for 695,000 entries.

| Option | Result |
|---|---|
| Write the same again in JavaScript | Not built. Web Crypto has no incremental SHA-256, and two copies of the escaping had already diverged. |
| Pages of formatted rows, with a cursor | Not built. Each client would still sum and hash. |
| The router streams the file | Chosen. It also gives `curl` the export. |

The router keeps 8 ranges of about 1,000 entries in flight, and asks for another when the socket has taken one.

| `ledger export` | In the CLI | In the router |
|---|---|---|
| 200,000 entries, alternately, load 32 | 5.9 s, 6.3 s, 6.2 s; 1.0 to 1.3 GB | 4.0 s, 3.6 s, 3.1 s; 190 MB |
| 2 million after the loss of east, one run each | 86 s | 50 s |

The two files of 200,000 had the same lines, and only the totals' order differs. The console and the CLI gave the same digest for the
2 million. That is 40,000/s, and 200,000 entries with a near witness stream at 110,000/s: the ledgers are read one after the other, and each window waits 60 ms
for a witness. A larger window would block the primary's loop for longer.

What it costs: the router's loop formats the rows, at about 7 µs each; a stream cannot resume on another router, so the CLI starts a file
again; and the `Session-Token` is sent before the rows. With the router killed and then the shard failed over during one export, the file
had each of its 999,298 keys once. A filter still scans the ledger: 101,078 of 2 million took 36 s.

## The console with 2 million entries

Two gaps of a million, with node heaps of 3 GiB at a load of 60 to 77. The promotions took 110 s and 127 s, and for all that time `status`
said only that a failover starts by itself, which invites a forced one. It and the console now say that one has started. During the
cross-check, one `ledger show` failed after 16 s, because a primary did not answer within 5 s; later it took 1.7 s.

A Prometheus 2.42 scraped that cluster with the example rules. `PayoutdbShardWithoutPrimary`, `PayoutdbProcessDown`,
`PayoutdbLedgerAwaitsSignOff`, `PayoutdbWitnessDegraded` and `PayoutdbUnresolvedPayouts` fired. Every metric of the rules existed, except the
counter of refused reads, which appears with the first refusal. `promtool check` and `systemd-analyze verify` accept the examples. The unit
was not run under systemd.

## Start-up, and the other commands

| `status`, one run each at load 37 | Wall | CPU |
|---|---|---|
| Before | 2.7 s | 4.8 s |
| C1 only, and the serial collector | 2.0 s | 2.9 s |
| A class-data archive | 2.1 s, and 5.0 s to create it | 4.3 s |
| Both | 1.5 s | 2.6 s |

Picocli also built the models of all subcommands, for about 0.5 s. With C1 and only the named subcommand, alternately: 2.1, 2.1 and 1.9 s
before, and 1.3, 1.5 and 1.3 s after. There is no archive, because it needs a writable cache that is tied to the jars, and makes the
first command of an incident the slowest.

| Change | Before | After |
|---|---|---|
| `pay --dry-run` of a million rows parses in parallel, with a fixed young generation. Regular expressions were 40% of its samples. | 9.5 s, 9.7 s, 8.7 s; 1.35 GB | 5.2 s, 6.3 s, 8.2 s; 240 MB; 20% more CPU |
| `uncertain resolve` of 100,000 sends 8 batches at once | 30 s at load 21 | 19 s at load 59 |
| `actions` after 100,000 resolutions reads the shards in parallel, in pages of 2,000 | 10.8 s | 5.7 s |

`pay` is not limited by the command here: a million rows took 71 s and 77 s on 10 shared cores that were 98% busy, and the command used
31 to 35 of the CPU-seconds. The unplanned failover recurred once, on both shards, in the first seconds of sending to cold JVMs at a load of
58. After the primary began to yield its loop during bulk writes, two such runs had none.

## Lists that read everything

These figures are from 2 shards after the loss of east, with 2 million ledger entries, at a load of 16 to 18 on 22 cores.

**The newest actions.** A list in reverse order would have needed a second kind of cursor, and a second direction in the merge of
shards. Instead, `newest_per_shard` moves the start of the ordinary list, which the primary finds with one backward scan. A node of
0.1.0 ignores the field and lists everything, so the result stays right. After 99,862 resolutions, alternately, `actions` took 4.5, 4.1
and 4.0 s before, and 1.9, 1.7 and 1.7 s after, with the same output. Most of that is the JVM's start.

**A filtered ledger.**

| Option | Result |
|---|---|
| An index by gap status | Not built. It would add a write for each entry while a ledger opens, which is a failover's slowest phase. |
| Stop when the totals' count is reached | Not built. A list is no snapshot, so the count proves nothing. |
| The existing indexes of pending and uncertain payouts, when the totals show that every match is in one | Chosen. Those are the entries that need an operator. |

Those indexes have commit positions, and an entry of a second failover can be listed under the position of its recovered body.
`body_search_position` already tells whether a ledger has such an entry, and then it is scanned. The router sizes its ranges with the
same `ListingPlan`: with ranges for 2 million entries, the round trips alone would take 15 s.

The same 99,862 rows took 4.3, 4.7 and 4.6 s as `--status unresolved`. After they were cancelled, `--state cancelled`, which still scans,
took 46.6, 46.1 and 43.9 s. A scan that finds nothing for 60 s is closed as idle. That follows from the code, and was not provoked.

The first test of the merge of two indexes passed with its bound removed: sorting hides the fault unless an index returns a short page,
which needs a gap of over 65,536 positions. The test now has one.

## The audit at 30 million

Four shards, loaded with 30,000,161 payouts. Every run balanced. The runs are in this order, and the machine's load differed.

| Version | Load | Wall | Of it, comparing | CPU | Resident |
|---|---|---|---|---|---|
| Before | 16 to 42 | 343 s | 65 s | 619 s | 1.2 GB |
| Partitions of 20,000, sums outside the lock, and the early cursor below | 7 to 15 | 261 s | 21 s | 597 s | 1.2 GB |
| The same without the early cursor, and with buffers of 256 KiB: the present version | 26 | 257 s | 22 s | 480 s | 1.2 GB |
| Before | 42 | 368 s | 85 s | 590 s | 1.2 GB |
| The present version with `-Xmx256m` | 39 | 304 s | 22 s | 502 s | 445 MiB |

While comparing, the collector ran for over half of the time, because four partitions of 100,000 records outlived the young generation.
Of the remaining samples, 10 in 24 waited for the report's lock. Those two changes were not timed apart.

The rest is the provider's one cursor. The payouts are read after 130 to 160 s, and a page of 10,000 receipts takes `curl` 50 ms, of which
40 are the provider's latency. That is a floor of 150 s.

| A page of receipts, three runs each, alternately | Buffers of 16 KiB | 256 KiB |
|---|---|---|
| Decode, then request the next page | 138, 85, 83 ms | 71, 76, 65 ms |
| Read only the cursor, request the next page, and decode meanwhile | 93, 87, 86 ms | 69, 70, 78 ms |

The early cursor was a wrong guess, and was dropped. Skipping a page costs nearly as much as decoding it, because most of a receipt is
skipped in either case. The JDK's client loses the time in moving 3 MB through small buffers.

## `pay` against the load generator

One million payouts each, alternately, on 4 shards at a load of 23 to 35. Both keep 16 batches of 1,000 in flight.

| Sender | Payouts a second |
|---|---|
| `bench load --preload` | 33,400 on the cold cluster, 50,600, 50,100 |
| `pay`, at its last progress line | 53,400, 55,500, 47,000 |
| `pay`, with its start and the validation | 43,800, 46,900, 37,900 |

More requests in flight gain nothing on that machine. At a load of 68 to 82, alternately, a million rows took 32.1, 26.7 and 33.4 s with
the default of 16, and 34.3, 34.9 and 31.0 s with 64. On separate machines, 40 shards take 245,000 a second, and `pay` uses about 20 CPU-seconds
for each 1 million rows of a large file. It was not run there.

Four files of 6 million rows took 165, 184, 167 and 221 s with `-Xmx256m`, at a load of 28 to 53, in at most 480 MiB.

## The incident, from the docs alone

| Finding | Change |
|---|---|
| The second run of a payroll reported `0 new, 1,900,138 replayed`, although it paid them all. It did not mention uncertain rows, which it cannot pay. | `pay` counts both. |
| With the bank unreachable, `status` showed a problem, and the console only a warning about processes. Their thresholds for lag and witness capacity also differed. | The console has the same problem and thresholds. |
| The console had no step for the accounts that a forced ledger withholds. | It lists those accounts. |
| A model's audit found that one invalid receipt in the provider's log made `audit` retry for 120 s and report nothing. A null key crashed it. | It is the finding `invalid_receipt`, and the audit goes on. The timings above precede this decoder. |
| The console cannot withhold keys or release accounts. | It names the command. |
| Nine of the 22 alerts were not in the runbook. | Each has a row. |
| Nothing printed the console's URL. | `cluster up` does. |

With default settings, east was destroyed with a gap of a million paid payouts on each of 2 shards. Both ledgers were signed off within
90 s, at a load of 26 to 41, with every entry `reconstructed`. So the heap of 3 GiB in the other runs is not needed.

## Decisions

- **Session tokens stay opaque.** Decoding them would tie the SDK to their format, and keeping only the last reply's loses the
  writes of concurrent requests. A session holds a set, and a reply replaces exactly the tokens that its request carried.
- **`pay` has no checkpoint.** The keys make a second run safe, and a checkpoint could disagree with a forced failover. It sends
  from a copy of the validated rows, because a second pass over the file could read other content.
- **The audit takes no snapshot.** It joins hash partitions on disk, and reads the older side of a disagreeing key again.
- **An export's totals are not in the amount column**, where they would double a spreadsheet's sum.
- **Spreadsheet forms.** Of 69 generated variants of `examples/payroll.csv`, before and after the parallel parser, 45 gave the expected totals, 24 were refused, and none
  gave other totals. One refusal is of an ordinary form: amounts in exponent notation. It stays, because a spreadsheet rounds
  when it writes that form. The comparison covered counts and totals, and not names.

## Recognizing a router's reply

A load balancer's `200 {"status": "maintenance"}` decoded to a payout whose fields were all null, and the SDK reported success.
Its 403 page counted as `not_committed`, although the request might have passed.

| Option | Result |
|---|---|
| Check the reply's shape | Not enough for errors and reads: a cache can return a real router's reply to another request. |
| Echo `X-Request-Id` | Rejected. Load balancers echo that header themselves. |
| **Echo a random ID under another header name** | Chosen. A submission's reply must also name the payout's own key, account, amount and commit, and that alone suffices. |

## Choosing a router

The SDK kept one current router, moved on after any refusal, and returned to the first after 60 s. With a hung first router, every
write stalled for its timeout once a minute, and after each refused read. Now a router that did not answer is probed in the
background, and refusals are remembered separately for reads and writes.

`getToken` could merge tokens locally, but the SDK would then need a second copy of the token's format. It asks a router.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Retries

A request is repeated with the same key after a connection failure, a timeout, a 408, a 429 or a 5xx, on the next router.
A failover or switchover is not repeated once its outcome is unknown.

A router that did not answer gets no further request until a background probe succeeds. A router that refused a read is
avoided for reads only, and one that refused a write for writes only. After 15 s, a single request tries it again.

While requests take over 50 ms, the SDK also times a probe of the router and of the next one in its list. A router that takes more than twice
as long, plus 20 ms, is avoided until its probes are fast again.

Only a router's reply decides an outcome. The SDK recognizes one by the `Payoutdb-Reply-To` header, or by
the commit of the very payout that it sent. If a load balancer answers instead, with any status, the outcome is unknown.
A `state` that this SDK does not know is read as `UNCERTAIN`.

| `ClientOptions` | Default | Meaning |
|---|---|---|
| `setConnectTimeout`, `setRequestTimeout` | 2 s, 20 s | Limits of one attempt |
| `setRetryTimeout` | 60 s | No retry starts later than this after the first attempt |
| `setBackoff` | 50 ms to 2 s | It doubles, has jitter, and is added to `Retry-After`. A proxy's `Retry-After` delays only its own URL. |
| `setEnforcesProxyDelay` | off | A proxy's `Retry-After` also holds back new requests, for a caller that makes its own retries. |
| `setFailureListener` | none | Gets the first transient error of each attempt, and its `Retry-After`. |
| `setRetryBudget` | 1,000, and 100 a second | Retries of all requests together. Without budget, a request fails at once. |
| `setBatchSize` | 1,000 | Items in one request. A body that is too large is split. |
| `setCaFile` | the JDK's authorities | A PEM file. Plain HTTP is accepted for loopback only. |

### Resolving uncertain payouts

`uncertain resolve FILE` closes payouts with the bank's answers: `paid`, `declined`, or `cancelled` if the bank never received
the payout. `--dry-run` shows the counts and amounts, and changes nothing. Running it again is safe.

| File | How to give the answers |
|---|---|
| From `uncertain export` | Fill in the columns `resolve_as` and `bank_confirmation`. A payout that has changed since the export is refused. An export without its closing rows may be cut off, and needs `--allow-partial-export`. |
| The bank's own | Name its columns and its wording, as in `--column idempotency_key=Reference --column resolve_as=Result --answer 'NOT FOUND=cancelled'`, and pass `--bank-confirmation`. |

`--as` answers the rows whose `resolve_as` is empty. It is refused if such a row has a value in an unknown column, which
might be the real answer. Name that column with `--column` or `--ignore-column`.

A row is refused if its `amount`, `currency` or the end of its `account_number` differs from the payout's. `--column` and `--ignore-column` apply to
these too. A file in which two different rows say that one key is paid is refused. A payout that an operator recorded as `declined` can be resolved again as `cancelled`. While lost orders are repeated, a `pending` payout can be resolved too.
