# What the witnesses keep

## Problem

Up to 0.3.0, only the witness in the primary's site got a payout's body. After that region's loss the ledger named every
payout, but those that had not reached the bank had no destination. They waited for a client to submit them again, which
a client that has an acknowledgement never does.

## Options

| Option | Result |
|---|---|
| Bodies only in the primary's site | Kept as `remote_bodies_enabled=false` |
| Bodies to the two nearest witnesses | Not built. The far witness must get them whenever a near one is slow, which keeps the timeout and the resend. The standby would read the gap across a site boundary. |
| Bodies to all three, and a commit on any two | The default. A commit already waits for a witness in another site, so there is no further round trip. |

## Measurements

Commit 5eb0dfb (0.3.0) against 7c0af03, alternately, three times each, on an otherwise idle machine with 32 cores and simulated site latency.
7c0af03 also has the other changes of 0.4.0 up to that point, so no difference can be attributed to the contents alone.
[Performance](earlier-performance.md#witness-contents) has the commands.

| | 0.3.0 | Whole records | Evidence only |
|---|---|---|---|
| Acknowledgement p50, ms | 33.5, 33.8, 33.3 | 33.5, 34.0, 33.0 | not measured |
| Acknowledgement p99, ms | 43.5, 43.0, 40.4 | 42.5, 46.8, 39.2 | not measured |
| CPU seconds of the three witnesses | 9.9, 10.2, 9.3 | 9.8, 10.6, 8.9 | not measured |
| Region's death to paying again, ms | 3,061, 3,086, 3,057 | 2,753, 2,796, 2,801 | 3,246, 3,147, 3,214 |
| Seal to sign-off, ms | 1,237, 1,335, 1,287 | 948, 967, 916 | 1,440, 1,333, 1,385 |
| `reconstructed` | 48,190, 45,374, 47,256 | 0 | 44,507, 44,284, 42,244 |
| `unresolved` | 2,249, 5,154, 3,182 | 0 | 6,372, 6,122, 8,255 |

Whole records cost no measurable latency, and recover faster, because the standby reads the bodies from the witness in its own site.
Evidence-only mode misses its goal of being no slower than 0.3.0: its median is 5% later, with fewer entries to reconstruct. The
cause was not profiled.

## Decisions

- **The commit rule needs no new acknowledgement.** The primary remembers the end of the last chunk that it appended as a whole record, and
  never strips a chunk up to there. A matched position then implies the bodies. Testing the setting at each send is wrong: a chunk that is resent
  after the setting was turned off would commit with its body in one site.
- **A refill copies bodies too.** Otherwise, replacing two witnesses in turn would leave the bodies in one site again.
- **The candidate still copies the gap without bodies.** A chunk without bodies is what ends its replay point. With bodies, a candidate that restarted before
  its epoch start would count the gap as replicated, and sign off an empty ledger. The price is a short window: a witness that the new primary
  refills during the reconciliation gets no bodies of the gap. The simulation requires every acknowledged entry to be `recovered`, and 2,000 seeds
  did not hit that window. A durable replay point would close it.

## A readmission that restored no redundancy

One of 20,000 seeds lost acknowledged bodies. West's witness lagged, and east was destroyed, so only central had them. The new
primary's log holds the gap without bodies, and from that log it refilled and readmitted east's empty witness. Central was destroyed 240 ms
after the promotion, before it had been searched. Each loss came after the previous one's readmission, as the guarantees require.

Copying the gap with its bodies would close the window, but needs a durable replay point. Until then, an empty witness is readmitted
only when no entry is unresolved, or both other witnesses have been searched. This saves no data in that seed. It makes the
readmission, and so `status`, tell the truth about when a second loss can be survived.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The log

Each shard has one log, and its state is a deterministic function of the committed log. A record is identified by its
epoch and its position. An epoch is one term of one primary process, and has a number and a random ID. Positions continue across epochs.

A record has **evidence**, which is enough to list and verify a payout, and may have a **body**, which is needed to send it.
The records of one group commit form a **chunk**.

| Record | Evidence | Body |
|---|---|---|
| Key claim | key, account | |
| Payout | key, account, amount, currency, pay run, and two hashes of the request | the whole request |
| Outbox batch | members, and the one pull of one gateway incarnation that may send them | |
| Batch outcome | receipts, or the attestation of a gateway or a recorder that it was never sent | |
| Recovered body | key, source | the whole request |
| Return | key, the returned receipt, and the bank's code | |
| Home update | rows about payroll files, with a hash in place of each destination | |
| Manifest update, pay run sweep | a pay run's keys, or those that its cancellation stops | |
| Salvage | a salvaged payout with its whole request, or its cancellation | |
| Epoch start, ledger update, receipt log cursor, the bank's identity and outages, values in force, operator action | all of it | |

A record is **committed** when the primary and two of the three witnesses have fsynced all of it. Only
committed records are acknowledged, applied, read, sent or replicated, so applied state is never rewound.

### Evidence-only mode

With `remote_bodies_enabled=false`, only the witness in the primary's site gets the bodies, and a commit needs the evidence on two
witnesses and the body on one. While that witness is slower than `body_timeout_ms`, all three get the bodies. The mode saves disk and
bandwidth at the other sites, but no round trip. After the loss of the primary's region, a payout that had reached the bank is
`reconstructed` from its receipt, and the others are `unresolved` until a client submits them again.

The setting can change at any time and applies to new chunks, so one log can hold both kinds. Recovery looks at each chunk.
