# The catch-up, the replay point and the range ledger

## The problem

A promoted standby copied its gap as evidence, dropped every body, rewrote a row for each entry, read the bodies back from a witness, and
committed each of them a second time. In a profile of 50,000 entries, ledger rows and bodies were 58% of the samples after the candidacy began. A private copy
of the state hid some of the rest behind the failure timeout ([failover-speed.md](failover-speed.md)), but a crash has no timeout to hide behind.

It was also unsafe. Between the epoch start and the body search, the bodies were only where the old primary had put them. `CatchUpTest` destroys
east, and then the central witness at the moment of the epoch start's commit. With the copy changed back to evidence, that test fails on all three seeds.

## What the standby trusts

Appends carry the commit position. A witness keeps it in memory, capped at the position that the append matched.

| How the reader learns it | Verdict |
|---|---|
| In each page, with the preceding record and the forced epoch | Not built. It needs a second kind of read. |
| In the status that the survey already gets, beside the log's summary | Chosen. An `(epoch, position)` identifies a chunk and all before it, so pages from any source are checked against that summary. One class, `GapCopy`, then serves before and after the seal. |

The first version copied only committed chunks. West's witness lacks the last 35 ms of commits, so the tail cost a round trip to central after the seal. The catch-up now
also stores the uncommitted tail, and does not apply it. That is no new state: a failed candidacy always left such a tail. Only a committed chunk may displace the node's own tail before the seal.

**Built and dropped: reading the primary's site first in evidence-only mode.** That witness has the bodies, so a lost machine would recover as fast as by default.
But it answers the survey last, so the catch-up needed a wait for it, and a rule that tests the mode. It was not timed, and not committed. In that mode the
gap's evidence is copied early, and applied after the epoch start.

## The replay point

| Where it is stored | Verdict |
|---|---|
| In every commit mark of the journal | Rejected. It changes the format and the hot path, for a value that nearly always equals the log's end. |
| In the state | Rejected. The state is the same on every node, and snapshots copy it. |
| In the log's metadata, only while copied chunks follow it | Chosen. The journal keeps its order, so writing it before the first copied chunk is as good as one atomic write. |

**A trap: the state has its own disk writes.** It may be flushed before the journal is, and a power cut would then leave an applied gap without a replay point. So
nothing copied is applied until the replay point is durable. The first version waited for the fsync of every page. On an 8-vCPU machine the loop then idled for most of the first
350 ms. Now only the replay point's own fsync is awaited, and it overlaps the first request.

**After a wrong suspicion** the first idea was to fetch again from the replay point. That sends the whole gap a second time, over the link that was too slow
for it, and the checks for divergence and for searched bodies need the follower's committed end in the fetch. Instead the follower fetches after its committed end, as ever. A reply
of the primary advances the replay point to that reply's end. While replication is stalled there is no reply, so the ledger stays exact. Heartbeats do not advance it.

The simulation used to take an epoch start's replay position on trust. It now tracks which chunks a node has only from witnesses, and checks every epoch start against that.

## The ledger's totals

Membership and versions follow from the range. Totals do not, and a follower learns the replay position only after it has applied the gap.

| Option | Verdict |
|---|---|
| The candidate puts them into the epoch start | Impossible: the tail is applied only after that record is committed. |
| Each node reads the range's rows at the epoch start | The fallback, after a restart or a snapshot. It costs a read for each entry. |
| The candidate adds up what it applies after its replay point | Rejected. It runs only in a failover, so it is cold, and followers would still read every row while they serve no reads. |
| Every node always keeps totals in buckets of 128 positions | Chosen. An epoch start adds buckets, and reads at most two buckets' rows. The ring covers 2 million positions. |

The epoch start names its exceptions with one position, the end of the whole chunks, and not with a list of ranges. Whole chunks after it are treated as lacking their
bodies, which the search then finds in the primary's own log. That is slower only in a log that mixes both kinds. An absent position means the replay position, which is exactly
what earlier releases did, so their logs and ledgers need no migration.

An account's version is raised to the epoch start if the account changed anywhere in the gap. That includes a few accounts without an entry, and spares a walk of their payouts.

**An older fault, found on the way.** A follower can apply a gap's evidence before it receives the epoch start that marks those payouts. If a forced failover then lost
that record, the payouts had no body and were in no ledger, and the node stayed unreadable. A candidate now names them in its own epoch start, and a follower replaces its state.

## The speed of the application

After a crash, the application is the critical path. These profiles are from a shared 32-core machine at a load average of 30 to 90, so they compare CPU time. The first is of
`bench failover --shards 1 --gap 50000 --preload --crash`, which took 1,266 ms in that one run, before the changes below:

| Standby, from the candidacy until the gap is applied after 830 ms | CPU time, ms |
|---|---|
| The loop applies records | about 430, of which 120 encode finished rows and 90 were the digests |
| The loop prepares read-aheads, and parses | about 100 |
| Other threads read rows | 310, of which 170 in RocksDB |
| Young collections, as pauses | 75 |

`bench state --payouts 900000` or `800000`, with generations large enough for the gap. Each cell has two runs' medians of five gaps of 50,000:

| Variant | Loop's CPU time for a gap, ms | Process's CPU time for a payout, µs | Verdict |
|---|---|---|---|
| Every slice reads its payouts ahead | 385, 377 | 25.3, 25.7 | |
| Only while slices need payouts from the store | 331, 323; later 325, 360 | 22.5, 22.2; later 23.6, 23.3 | Chosen. Batches mostly name payouts that an unapplied slice creates. |
| The same, and accounts are not encoded when finished | 308, 342 | 25.3, 29.8 | No gain |
| The same, and no row is | 215, 292 | 37.9, 37.9 | Rejected. The loop's gain needs spare cores and heap. |
| No read-ahead at all | 463, 442 | 21.3, 21.6 | Rejected. It saves 2 µs in all, and costs the loop more than that. |
| The JVM's default inlining | 336, 334 | 26.1, 24.9 | No gain |

The rest of the profile is flat: hash lookups that miss the CPU's cache, and Protobuf.

- **Wrong guess: the tail's read waits for a new connection.** A few records from central took 240, 247, 310 and 329 ms, about four round trips. The witness's profile showed
  180 ms in its first call of the compression library, which links native functions lazily. Loading the library at the start had not been enough. Every process but a coordinator now compresses one frame soon after its start.
- **Wrong guess: the read-ahead's cold code matters.** A follower that keeps up never reads ahead. After 700,000 payouts without a backlog, the first gap took 437, 436, 332 and 341 ms of the
  loop's CPU time. With one slice in 16 sent through the read-ahead meanwhile, it took 267, 369, 384 and 417 ms. That is within the noise, so it was not kept.
- **Failure: the nearest witness answered the seal last,** because it was serving the gap. Its read was abandoned, and 87,000 positions came from central. That read now ends only after 250 ms of silence.
- **A generation of rows was written in the middle of the gap,** because a state that is catching up is readable, and so looked ordinary. A gap of up to 200,000 positions now stays in memory until
  3 s after the copy. For a gap of 500,000 payouts that large generation only stalled the application for about a second, so larger gaps use ordinary ones. These changes were not timed by themselves.

## A gap of 500,000

`bench failover --shards 1 --gap 500000 --crash` ran twice on the same shared machine, at a load average near 70. Both runs kept every promise, and neither says what an idle machine takes.

| Run | Total, s | Peak of a node, MiB |
|---|---|---|
| With `--preload` and a profiler, a heap of 320 MiB, and one large first generation | 20.8 | 704 |
| Without those, with 500 reads a second and a heap of 256 MiB | 18.0 | 482 |

In the first 12 s of the first run, the loop used 5.1 s of CPU time, the threads that read and write the store 4.4 s, the collector 3.0 s and the compiler 2.0 s. So the remaining limits are
the loop, and then the one thread that sorts and writes each generation.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Detection and catch-up

The primary sends heartbeats through its commit path, and the witnesses tell the followers when they stop. The standby becomes a candidate when two witnesses report
that the primary has exited or is silent, and a seal quorum answers. The code is in `witness.PrimaryLiveness` and `failover.FailureDetector`.

The standby begins to **catch up** earlier, as soon as heartbeats are late or one witness reports an exit. It copies the log from the nearest witness, and applies the records that a witness knows to
be committed. It stops applying at a chunk without bodies. The witness streams up to twelve pages ahead of the standby's fsyncs, and other threads than the two event loops read, encrypt and parse them.
A copy that would take seconds tries a second witness, and keeps the faster one. If the primary turns out to be alive, nothing has to be undone.

The standby's durable **replay point** is the last position that it is proven to have had while the primary lived. The records after it are the **gap**.
Replication advances the replay point. A copy from a witness or a peer does so only when the primary confirms it: the standby reports the fsynced copy, and the primary answers after two
witnesses have confirmed its epoch. So a wrong suspicion shrinks the next ledger, and a copy after the death does not. `payouts_at_risk` counts from the same point. The code is in `failover.CatchUp` and `shard.ReplayPoint`.

### The ledger is a range

A ledger is stored as a range of positions, so a promotion does not have to rewrite each payout's row. The exception is a gap that the candidate
copied partly without bodies, as in evidence-only mode. The epoch start then also records where the first chunk without bodies begins.

| Part of the gap | Its entries | Code |
|---|---|---|
| Before the first chunk without bodies. By default, that is the whole gap. | A read sees that the payout's commit position is in the range, and shows it as `recovered`, with the source `log`. The payout's version is at least the epoch start's position. | `state.ledger.LedgerRanges` |
| From that chunk on | Every node marks the payout's row `unresolved`, even a node that has the body, so that all states stay equal. Only a recovered-body record changes that. | `state.transitions.LedgerTransitions` |

A node that has applied a chunk without bodies serves no read until an epoch start has put that chunk into a ledger.

Each node keeps running totals for its last four million payouts, in buckets of 256 positions, so it adds up a ledger without reading the entries. It reads
their rows only if the buckets do not cover the gap, as after a restart.
