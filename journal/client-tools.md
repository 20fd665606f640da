# The SDK and the client commands

All figures: a local cluster of 2 shards with injected latency, on a 32-core machine that other work shared (the load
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

## The worst gap: listing a shard is serial

The audit's goal is 100,000 payouts/s, and it reached 47,500/s. The first guess, that the provider's single cursor is the
limit, was wrong: with curl, 10,000 receipts took 0.05 s. 10,000 payouts of one shard took 0.27 s through the router of the
primary's region, and 1.0 s across regions, because a primary lists 2,000 in one round trip and the next cursor comes with
the reply. So the rate is at most 36,000/s or 10,000/s **for each shard**, and only more shards add to it. The audit reads up
to 23 shards at once, in pages of 2,000, which take a fifth of the memory. Reading ranges of one shard in parallel needs
position bounds in the API, which does not have them.

The export read an incident's ledgers one after another. It now reads 16 at once, and keeps the later ones in temporary
files, so the digest is the same as before. With two ledgers, alternately:

| Primaries | Serial | Parallel | Load |
|---|---|---|---|
| In the other region | 21.1 s, 19.9 s | 18.0 s, 15.7 s | 66 to 70 |
| In the router's region | 7.7 s, 13.4 s, 20.7 s | 8.2 s, 17.9 s, 19.6 s | rising from 22 to 73 |

The expected factor of 2 did not show on the overloaded machine, and the second row shows no gain at all.

## Failures

- The first run of a million rows met a failover that nobody had injected: a primary completed no heartbeat for 1.4 s, at about
  440,000 payouts. The cause was not found. The job finished with 1,000,000 new rows, and the audit balanced.
- FastCSV refuses `allowExtraCharsAfterClosingQuote` together with `trimWhitespacesAroundQuotes`. The header search now treats a
  syntax error as a wrong separator.

## Decisions

- **Session tokens stay opaque.** Decoding them would tie the SDK to their format, and keeping only the last reply's loses the
  writes of concurrent requests. A session holds a set, and a reply replaces exactly the tokens that its request carried.
- **`pay` has no checkpoint.** The keys make a second run safe, and a checkpoint could disagree with a forced failover. It sends
  from a copy of the validated rows, because a second pass over the file could read other content.
- **The audit takes no snapshot.** It joins hash partitions on disk, and reads the older side of a disagreeing key again.
- **An export's totals are not in the amount column**, where they would double a spreadsheet's sum.
- **Spreadsheet forms.** Of 69 generated variants of `examples/payroll.csv`, 45 gave the expected totals, 24 were refused, and none
  gave other totals. One refusal is of an ordinary form: amounts in exponent notation. It stays, because a spreadsheet rounds
  when it writes that form. The comparison covered counts and totals, and not names.
