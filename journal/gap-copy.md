# The copy of a gap

## Problem

With 500,000 payouts in the gap, the standby had copied it 2.4 to 2.5 s after a crash. The goal for the whole failover is 1.5 s, of which the application takes about one second
of the standby's event loop. So the copy must be faster than the application, and must hardly use that loop.

Unless a figure is from the idle 32-core machine, it is from a shared one at a load average of 40 to 110. Compare CPU times there, and not wall times.

## Roofline

A paid payout takes about 375 bytes of journal (78 MB for 208,000), so 500,000 are 188 MB.

| Limit | Time for 188 MB |
|---|---|
| A 10 Gbit/s link within the site | 0.15 s |
| One thread that encrypts or decrypts, with its system calls | about 0.3 s, measured |
| The standby's disk at 500 MB/s | 0.38 s. The shared disk wrote 169 MB/s. |
| Twelve pages of 1 MiB in each round trip to the third site, if the own site's witness is down | 0.9 s |

The disk cannot be avoided, because the epoch start needs the primary's fsync of everything before it. Within a site nothing is compressed, and that stays.

## What the profile showed

Of 391 samples of the standby's loop during the copy of 200,000, about 35 were TLS and its system calls, 22 the frames' parsing, and 14 the journal's append. Each byte was allocated
seven times: the frame, the parsed chunk, the journal's doubling buffer, its sealed copy, and then the file read and two parses. The witness was idle for most of the time, because the standby asked
for twelve pages, decoded them between slices of the application, and fsynced all before it asked again.

## Changes

| Change | Code |
|---|---|
| The source streams a window of twelve pages, and the reader releases each after its fsync. The releases are cumulative, so a lost one costs nothing. A lost page restarts the stream at once. | `ChunkFetcher.stream`, `ChunkReadQueue` |
| The bulk and replication connections between a node and a witness move to two other threads, with their TLS, compression and parsing. Large frames are parsed from the socket's buffer. | `Connection`, `FrameCodec` |
| The journal reads, verifies and parses up to 4 MiB ahead of any sequential reader, on other threads. That serves the witness, the standby's application, and a restart. | `ChunkReadAhead` |
| A large write keeps its buffer, which is reused after the fsync. | `Journal`, `BulkBuffers` |
| The seal names the position up to which the candidate is reading, and each witness's reply has the rest, up to a quarter of a page. | `WitnessShard.readTail`, `GapCopy` |

A scratch program ran the real transport, queue and journals on 188 MB, in memory-backed files. These are CPU times in ms, in three rounds after a first one. Each row is mostly one change.

| | Before | After |
|---|---|---|
| The standby's loop receives, without the append (the threads) | 266 to 308 | 49 to 71 |
| It appends (the buffers) | 84 to 97 | 54 to 63 |
| It reads the gap back (the read-ahead) | 124 to 135 | 23 to 31 |
| The witness's loop (the threads and the read-ahead) | 315 to 393 | 63 to 81 |
| The witness's loop, for ten readers of 56 MB each | 831 to 975 | 102 to 127 |
| A query's round trip meanwhile, p50 in wall time | 3.1 to 4.3 | 1.5 to 3.3 |
| Its maximum | 15 to 22 | 18 to 31 |

So the standby's loop now spends 0.27 µs on a payout instead of 1. The ten copies took 1.5 to 1.7 s of wall time instead of 1.1 to 1.5 s, and the slowest query was slower. In that program the ten readers and
the witness share one JVM, and so one collector and two bulk threads. No run with ten real standbys was made. The window bounds a witness's unsent pages at 12 MiB for each reader.

On the idle machine, in one profiled run each, with other changes of the same hour:

| Gap | Sealed, ms after the death | Copied before | Copied after |
|---|---|---|---|
| 500,000 | 207; 228 | 2,516 | 993 |
| 50,000 | about 200; 217 | 503 | 220 |

The window's own gain was not timed. The seal's tail replaced a read of 109 ms in a run on the shared machine.

## Options that were not built

- **Apply the received chunks from memory, and pace the copy by the application.** The epoch start, the fence and the first pull would then follow the application, instead of hiding behind it.
  A window that covers their round trips outlives young collections, so the whole gap would pass through the old generation. Reading back now costs the loop 0.05 µs a payout.
- **Write the chunks' own bytes, and compute their checksums on the writer's thread.** It would save most of the remaining 0.12 µs of the append. But the journal serves its newest entries from the write buffers, so that needs a second form of them.
- **A second network for the bulk lane.** Duplicate detection and the dial-back share state between lanes. Only the channel moves, and the connection's fields stay on the loop.
- **Several disjoint range requests instead of a window.** The reader does not know the bytes of a position.
- **A read-ahead that callers ask for.** It needs a check that the log has not changed meanwhile. Results that are found by their journal address cannot be stale.

## The fixed steps

A trace of a crash in the simulation, where CPU time is free.

| ms after the death | Step |
|---|---|
| 49 | Two witnesses have reported the exit. The candidate asks for the epoch, the gap and the digests at once. |
| 138 | Sealed, with the tail. The epoch start and the fence leave together. |
| 200 | The epoch start is committed, and the fence's reports and a pull are there. One commit has the held writes, the result, the sign-off and a batch. |
| 261 | That commit is applied, and the batch is handed over. |
| 317 | After two grants, the batch reaches the bank. |

Everything up to 200 ms overlaps the gap's application. Nothing after it can: a batch is chosen from the applied state, and is sent only once it is committed. On real processes the last two steps take 210 to 300 ms
instead of about 120, also with an almost empty gap. The cause was not found: the shared machine's wall times were too noisy, and the gateway's profile showed almost no CPU time then.

- **Wrong guess: new payouts miss the first batch.** One trace showed that, at a cost of 130 ms. Its seed had `delegated_claims_enabled` off, and by default they do not.
- **Rejected: applying the tail before the epoch start is committed.** Two witnesses may have a record that a later candidate still discards.
- **Not built: starting the copy at the first witness's report of the exit.** It would gain 13 ms, by calculation.

## What else grew with the gap

- **The digests.** A gateway parsed and hashed the gap's receipts on request, in about 2.3 µs each. It now stores a batch's digest with its receipts, and reads 8 bytes for each batch. [An earlier entry](failover-speed.md#the-digest-cross-check) rejected
  that, because it checks less. What it no longer notices is a change of the gateway's own rows, which the store's checksums cover. A receipt that the bank altered still differs.
- **The followers' hold** ended 2 s after the seal. Followers learn of the new primary only when it is active, so after a longer application they fetched the gap just before the first batch. The hold now restarts
  at the activation, and they get most of the gap [from a witness](second-replication-path.md).
- **Not the pending index.** Its scan already skips the ranges of a drained backlog. The reads of the bank's log begin 5 s after the activation.
- **Three limits** lay just above a million payouts. The totals now cover 8 million positions, the gateways' receipts 5 million, and the digests 250,000 batches. A batch's digest takes about 110 bytes of a node's heap, by estimate, so that limit
  was not raised further. Beyond any of them a recovery is slower, and still linear.
