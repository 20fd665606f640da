# From death to paying again

The command is `bin/payoutdb bench failover --shards 1 --gap 50000` unless stated. Current figures are in
`docs/performance.md`. The sections up to [Release 0.4.0 against 0.3.0](#release-040-against-030) describe the speculative design, which
[a catch-up](#the-roofline-of-a-catch-up) has replaced.

## Roofline

The new primary is in west, 60 ms from its second witness.

| Step | Floor, ms | Why |
|---|---|---|
| Detection | 1,400 | The failure timeout, which must exceed a 1 s pause (`failure-timeout.md`) |
| Take the epoch | 75 | To the coordinators' leader, and its quorum |
| Seal | 60 | One round trip |
| Commit the epoch start | 60 | |
| Commit the recovered bodies | 60 | Their 7 MB can be read meanwhile |
| Commit the result and the sign-off | 60 | |
| Commit a batch, hand it over, and the bank's latency | 130 | |
| **Waiting alone** | **1,845** | |

So 1.15 s remain for CPU work: 23 µs for each payout. Each is touched eight times on one thread: claim, insert, batch,
outcome, ledger entry, body match, body restore and receipt check. Four of those paths run for the first time in that JVM.

## What was tried

On an otherwise idle 32-core machine, the baseline design took 4.8 to 5.3 s (six runs on two shards, 4e3aa3c), of which
2.95 to 3.48 s lay between the seal and the sign-off.

| Change | Standing to active, ms | Active to reconciled, ms | Runs |
|---|---|---|---|
| Mutable rows, parsing and hashing on other threads, reading bodies while the gap is applied, a 160 MiB initial heap (276a3f0) | 1,164 | 878 | 1 |
| The same with C1 only | 1,011 | 895 | 1 |
| The same with the parallel collector on 4 threads (814164e) | 730 | 843 | 1 |

The four changes of the first row were not timed separately. With the parallel collector, the whole failover took 3.39
and 3.48 s, and 3.33 s without site latency: it is bound by CPU, not by round trips. Copying the gap took 130 to 410 ms
of that, so the standby now reads it while the failure timeout runs (`EvidencePrefetch`).

With that, and a fixed 80 MiB young generation (207b1df), the copy takes 6 to 12 ms and the failover 3.17, 3.22 and 3.32 s
(4d37a2b). Those runs alternated with the baseline 888a557, whose three runs gave no figure: they did not end within 75 s.

- **Wrong guess: a new shard stands for a full one.** On separate machines with 1.15 million payouts a shard, the same
  gap took 10.9 s (`separate-machines.md`). The largest item in the profile was the read of each entry's account.
- **Wrong guess: RocksDB, on a new shard.** A gap of 50,000 fits one generation and hardly touches the store. In the profile, the event
  loop's time was spread over hash lookups, Protobuf accessors and first-time linkage of lambdas (7%). The collector took
  nearly half as much again: every row survives, and the serial collector copied it at 40 to 80 ms a pause.
- **Rejected: letting the standby apply the witnesses' bodies while it waits.** That would empty the gap instead of
  reconciling it faster, and would make the standby a synchronous one by another route.
- **Rejected at first: applying the evidence while it waits.** After a false suspicion the node would hold records without
  bodies that no epoch start covers, and applied state is never rewound. The next section gets around that with a copy.

## Using the failure timeout

A full shard (`--preload`, 750,000 accounts) took 4.83 s on ten cores of a busy machine at 71773fe: 1.83 s to apply the
gap and fence, 0.84 s to cross-check, and 0.6 s more to the first receipt. Meanwhile the standby's loop did nothing for the
1.6 s before the seal. Three designs would take the account reads off that path:

| Design | Verdict |
|---|---|
| Accounts as deltas, which the writer thread merges | Not built. A payout's `previous_key` needs the account's row, so listings would need an index row for each payout. It removes only the reads. |
| Read the rows ahead on other threads (`ReadAhead`) | Built. It also serves a follower's backlog and a gap that outgrows memory. |
| Apply the probable gap to a private copy of the state (`Speculation`) | Built. It removes the whole application, and not only its reads. |

The copy is a second set of write-back tables over the same store, so it costs no more than the gap's rows. It is adopted
only if the node's log commits the same `(epoch, position)`, still without bodies. It takes chunks only up to the second
longest witness log, because any seal quorum has those. A longer tail would often be discarded, and the copy with it.

Each row below adds to the one before. The runs are on the idle machine, with `--preload`; the last two rows are single runs.

| Change | Commit | What the trace showed | Total, s |
|---|---|---|---|
| Speculation and read-ahead, from 450 ms of silence instead of 700 | a83ad9e | Active 160 to 260 ms after the gap's copy. The bodies then arrived up to 660 ms after they were asked for, and receipts took three serial pages. | 2.91–3.04 |
| Bodies and receipts are read during the timeout too | f77236e | All pages are there at the seal. | 3.19 |
| Receipt pages wait only for their own records; the rest of a store is read in parallel; followers wait for the result; the first batch shares the sign-off's commit | 45f75e4 | Active to reconciled fell from 960 to 440 ms, and result to first batch from 97 to 4 ms. These four were not timed separately. | 2.57 |

The first row alternated with 71773fe, which took 4.59 (on a noisy host), 3.90 and 3.54 s against 3.01, 3.04 and 2.91 s.
The second row's gain is not shown by its one run, which had a full collection of 92 ms and stalled on receipt pages.

- **Wrong guess: a larger heap.** With 400 instead of 288 MiB, f77236e took 3.00 s and still had a full collection of
  77 ms. It would break the memory goal.
- **Failure: a batch behind every result.** Applying a batch admits nobody while a ledger is open, so appending one
  unconditionally was harmless. But the simulation requires that no batch is even committed before a sign-off, and 100 of
  559 seeds failed. The check stayed. The primary now appends it only if nothing can block the sign-off (bd6d141).
- **Avoided: RocksDB's `multiGetAsList`.** Its JNI layer returns null for a row whose read fails, so a checksum mismatch
  would have reset an account's totals.
- **A cost elsewhere: many suspicions at once.** A witness answered twelve pages in one task, of 60 to 100 ms by estimate.
  After a short pause of a whole region, the reads of twenty standbys could have delayed the heartbeats that end the
  suspicion. `ChunkReadQueue` serves one page for each turn of the loop. This was reasoned, and not observed.
- **A cost elsewhere: false failovers in a bulk load.** Unrelated to the above, a cold or starved primary handled 16
  requests of 1,000 writes without running a timer, and was deposed in 3 of about 25 preloads on 8-core machines. With
  `WritePacer` (b61f93f) that happened in none of 14.

When the primary's site is silent too, its bodies are gone, so the standby reads the receipts with their bodies, and only
once. On the idle machine, with the provider limited to 100 requests a second, a lost region took 3.14 s with one shard and
3.67 s with six (311,828 entries), in one run each.

## A gap from the steady load, and a standby with few cores

With a gap from one payroll, five runs on the idle machine took 2.44 to 2.91 s (0b68508). On separate machines the same
design took 5.9 to 10.3 s ([run 8](separate-machines.md)). There the gap came from 300 payouts a second, so it had about
55,000 chunks instead of a few hundred. `--no-burst --preload` reproduces that.

**Wrong guess: the small chunks are the cost.** On the idle machine such a gap took 2.78 s. The profile of the standby,
from the death to the first receipt:

| Threads | Share of CPU time |
|---|---|
| C2 compiler | 50% |
| Event loop | 24% |
| Read-ahead, parsing and hashing | 14% |
| Collector | 7% |
| C1 compiler | 5% |

A failover runs code that the JVM has not run, and takes branches for which the compiled code of a follower has only
traps. Spare cores hide that. A standby pinned to two cores (`--pin node-0-1=30,31`) took 4.77 s, which resembles the
separate machines, whose standbys got 1.1 to 1.8 cores.

The runs below used five or six such clusters at once on the otherwise idle machine, with their failovers 14 s apart. The
variants therefore alternate, and each ran beside about 20 busy cores.

| Standby | Options | Total, s | Seal to sign-off, s |
|---|---|---|---|
| 2 cores | Default inlining | 4.77\*, 4.15, 3.42 | 2.39, 1.86, 1.68 |
| 2 cores | `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800` (chosen) | 3.01\*, 3.37, 2.85 | 1.11, 1.62, 1.13 |
| 2 cores | The same, with one C2 thread | 3.00 | 1.02 |
| Not pinned | Default inlining | 2.78\*, 2.74\* | 1.07, 0.90 |
| Not pinned | Limited inlining | 2.71\*, 2.73 | 0.83, 0.89 |

\* Before the change to the prefetch, below.

Two followers with the limits used 21% less CPU in their first minute than two others of the same cluster, and no more
afterwards. One C2 thread showed no further gain in its one run, and was not kept.

- **The prefetch stopped after twelve pages** of the longest log, which is usually that of the far witness, whose pages
  also count the bodies. The rest of a gap of small chunks was read after the seal. It now reads the witness in its own
  site first, and stops at 24 MiB (38d100f). Seal to gap copied fell from 180–295 ms in three runs to 72 ms in one.
- **A body search parsed each whole body** for its key: 13 µs of CPU time each, in profiled code that twelve threads
  shared. It now reads the first field (38851c4). That work overlaps the epoch start, so its gain was not timed.
- **Not built: a rehearsal** of a failover on the standby, to compile its code in advance. Half of that code is a
  primary's, so it would need a second cluster in the process, whose types would also pollute the profiles.

On the idle machine, with a gap from one payroll, 0b68508 and e2725ac then ran alternately, five times each. Spare cores hide
the gain, and the peak memory rose:

| | 0b68508 | e2725ac |
|---|---|---|
| Total, s | 2.55, 2.82, 2.84, 2.54, 2.70 | 2.81, 2.57, 2.67, 2.51, 2.65 |
| The five nodes' CPU time, s | 46 to 51 | 37 to 43 |
| Peak RSS, MiB | 559 to 564 | 587 to 604 |

## A silent source

The [audit](promise-audit.md) twice saw 2.8 s of detection and 7.2 s between promotion and result, after east was cut off from
west's nodes and then lost its power. The guess from the duration was right: `ChunkFetcher`'s timeouts of 1, 2 and 4 s.

**Wrong guess: the site died in stages.** What mattered was the earlier cut. A standby that hears no primary surveys the
witnesses all the time. It picks the source of bodies after 350 ms of silence, from answers that may be 500 ms old, and so
sometimes picks the witness that died with the primary. Searches ran one at a time, and the result waited for them.

| Option | Verdict |
|---|---|
| Pick the witness from newer answers | Not enough: any source can die during its search. |
| Shorter timeouts, or cancel when heartbeats stop | Rejected. A slow link delays heartbeats behind pages, and its source may have the last copy. |
| Let the search run on, but stop waiting for a source that is silent | Chosen (6c803d3) |

A source is silent if it has sent neither a heartbeat nor any reply, also to a request that has ended. The next source is read
after 1 s of silence, and entries stay unresolved after 2 s. A witness that died with the primary has been silent for longer
than that when the reconciler's wait of 700 ms ends.

**Failure: one threshold of 1 s.** The test in which every reply of the witness is delayed by 1.5 s then signed off with an unresolved entry,
which the old code had recovered in time. It also fails if only heartbeats count.

Epoch start to sign-off in the simulation (`ReconciliationSourceTest`, seeds 1 to 3):

| Case | Before, ms | After, ms |
|---|---|---|
| The witness dies with the primary, after a cut | 7,190, 7,195, 7,195 | 890, 885, 885 |
| The witness dies during its search, and a replica has the body (from its death) | 7,095, 7,100, 7,100 | 1,360, 1,360, 1,365 |
| A gateway dies during a lookup at the provider (from its death) | 15,160, 15,165, 15,160 | 2,160, 2,160, 2,160 |

The last row was found by reading. A lookup may take 15 s, so the primary now probes the gateway meanwhile, and takes another
if it neither answers nor pulls. Pulls alone would not do: a gateway without rate capacity does not pull.

On a local cluster under `bench load`, each primary was partitioned from its standby, and east was then killed with `--silent`.
Promotion to result, in seconds, in alternating runs on 22 shared cores:

| Cluster | Load average | Before (a76dfe4) | After |
|---|---|---|---|
| 1 shard, three runs, 1,100 to 3,200 entries | 19 to 35 | **7.40**, **7.10**, 0.76 | 0.78, 0.98, 0.81 |
| 4 shards, run 1 | 64, 68 | **7.44**, **7.42**, 0.81, 0.82 | 0.98, 0.97, 0.90, 0.92 |
| 4 shards, run 2 | 95, 108 | 0.86, 0.86, **7.13**, 0.99 | 1.53, 1.29, 1.44, 1.29 |
| 4 shards, run 3 | 70, 63 | 0.79, 0.80, 0.76, 0.80 | 0.84, 0.82, 0.77, 0.80 |
| 1 shard, one run, about 50,000 entries | 26, 23 | 1.30 | 1.52 |

So the race hit 5 of 16 failovers before. After the change none of 16 stalled; how many of those picked the dead witness was not
recorded. The first "after" run had the single threshold. `bench load` marked five runs as failed, four before and one after. In the four whose
output was kept, every promise held, and the unresolved entries had receipts. The script had restarted east so late that
they were recovered and paid while the checker ran; the logs of one run confirm that order. The first run's output was not kept.

**The 2.8 s are the [damping](failure-timeout.md#damping), by design.** The audit's previous scenario had ended with a failover and a
switchover back, about 18 s before this death. With that sequence the simulation detects the death after 2,835, 2,810 and 2,831 ms, and
with 39 s between them after 1,434, 1,404 and 1,423 ms. All local runs above took 1.40 to 1.44 s.

## A gap of 500,000

It does not fit in memory, so each payout costs about seven RocksDB reads and seven writes, in three passes. At a load
average of 60 it took 48.9 s before the changes above. A heap that holds the whole gap was rejected: freezing and
collecting 700 MiB would silence the primary for about the failure timeout. One run each on the idle machine:

| Change | Total, s |
|---|---|
| Rows are read ahead for records, bodies and receipts (b61f93f) | 27.3 |
| Also for the entries that an epoch start opens (5eb0642) | 28.4 |
| A generation is encoded and sorted in parallel (d11dbaa, reverted) | 27.8 |
| The block cache has 16 shards instead of 4 (a04c6d4; run at e489f63) | 24.2 |

**Wrong guess: the writer thread is the limit.** The profile of d11dbaa gave it 4 s of the 26. Reads took 35 s of CPU
on the other threads, at about 11 µs each and with contention on the cache's locks, the loop about 12 s, and collector
pauses 5.5 s, in 29 full collections. The time is linear in the gap, at 50 µs an entry. A gap of 50,000 costs less for
each entry, because it stays in memory and is mostly applied during the timeout.

A gap of 1.2 million also finishes with the default heap: 64.2 s, with a peak of 622 MiB.

## A follower's catch-up

A fetch reply had up to 8 MiB, which the primary read and compressed in one task. Four followers that were 54,000
payouts behind were current after 3 s with either limit (ten cores of a busy machine, one run each):

| Largest reply | Worst second's acknowledgement p99, ms |
|---|---|
| 8 MiB | 297, and 598 in a run that overlapped another benchmark |
| 2 MiB (chosen) | 172 |

## Memory over 30 minutes

One shard under `bench load --preload --duration 1800`, on the busy machine (5eb0642). Samples of the five nodes every 30 s
stayed between 438 and 495 MiB, without a trend. The peak, which includes the preload and the check, was 538 MiB.

## Release 0.3.0

Case 1 on the idle machine, alternately, five times each:

| | 0.2.0 (`3dabdb0`) | 0.3.0 (`249287c`) |
|---|---|---|
| Death to paying again, s | 2.39, 2.52, 2.55, 2.60, 2.63 | 2.46, 2.62, 2.60, 2.44, 2.66 |
| Seal to sign-off, s | 0.57, 0.65, 0.53, 0.67, 0.72 | 0.74, 0.77, 0.86, 0.56, 0.80 |

The total is unchanged within the noise. From seal to sign-off, four of five runs are above the old range, by about 0.1 s at the median.
Earlier runs of 0.2.0 took 0.61 to 0.88 s, so that may be noise too. It was not profiled.

## Release 0.4.0 against 0.3.0

`bench failover --shards 1 --connections 1024 --warm-up 10 --gap 50000 --preload`, alternately. Times are in ms. The last column is the vCPU time that the run spent
waiting for the host. The first three runs of 0.4.0 are at 50d252d. The fourth is at a412416 with a backup fix, and that pair ran on another machine of the same type.

| Release | Sealed | Gap copied | Promoted | Signed off | Paying again | Acknowledgement p50 during the payroll | Preload, payouts/s | Host wait, s |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 1,615 | 1,622 | 2,076 | 2,269 | 2,543 | 354 | 18,355 | 404 |
| 0.4.0 | 1,608 | 1,618 | 2,399 | 2,698 | 2,859 | 700 | 21,317 | 226 |
| 0.3.0 | 1,590 | 1,598 | 2,051 | 2,281 | 2,547 | 303 | 36,241 | 0 |
| 0.4.0 | 1,572 | 1,591 | 2,024 | 2,255 | 2,598 | 606 | 28,653 | 0 |
| 0.3.0 | 1,596 | 1,618 | 2,051 | 2,312 | 2,576 | 375 | 31,290 | 61 |
| 0.4.0 | 1,598 | 1,604 | 2,341 | 2,608 | 2,832 | 623 | 16,752 | 574 |
| 0.3.0 | 1,598 | 1,619 | 2,028 | 2,217 | 2,486 | 352 | 32,028 | 2 |
| 0.4.0 | 1,591 | 1,616 | 2,195 | 2,474 | 2,806 | 594 | 27,365 | 1 |

0.4.0 is slower in every pair, mostly between the gap's copy and the promotion. The standby's loop then opens the ledger and restores bodies, and the gateways'
fence replies share that loop. Its profile showed no new dominant function, and the change that causes the difference was not found. Bulk loads are slower too, by 15 and 21% in the quiet pairs.

**Wrong guess: a full collection.** A run with a collector log took 721 ms for that phase, and had none.

## The roofline of a catch-up

The new primary is in west: 60 ms from central and 70 ms from east, which are 12 ms apart. Clients are in east, and the sending gateway and the
coordinators' leader are in central. The bank takes 20 ms each way. These are computed, not measured.

| Step | Before, ms | Now, ms | What changed |
|---|---|---|---|
| Two witnesses' reports reach the standby | 1,400 + 30 | The same, or about 50 after a crash | The [exit verdict](failure-timeout.md) |
| Take the epoch, and seal | 75 + 60 | about 100 | The coordinator forwards the seal |
| Commit the epoch start | 60 | 60 | |
| Fence, read receipts, and get a first pull | 60 | 0 | All are requested before the epoch start is committed |
| Commit the recovered bodies | beside the fence | 0 | The witnesses have whole records |
| The router learns of the primary, commits a claim, and then a payout | 260, of which 60 beside the fence | 0 | The candidate holds the write, and makes the claim itself |
| Commit a batch | 60 | 60 | It names the held payouts, and shares their commit, the result's and the sign-off's |
| Hand it over, get two grants, reach the bank | 30 + 12 + 20 | 62 | |
| **Silent death** | **about 2,000** | **1,712** | |
| **Crash** | **about 2,000** | **332** | |

So four round trips remain in series after the decision: the epoch and seal (one and a half), the epoch start, the first batch, and half a one to the gateway. After a crash
the gap's application replaces the first two, because nothing hides it: 50 + the application + 122 ms. For 750 ms it may take 580, less whatever cold code costs.

## One commit after the tail

**The problem.** After the gap was applied, a new payout needed five more round trips, and none of the questions in them depended on the applied state.

**The fence.** A query used to name the open batches, which the candidate knows only after the tail.

| Option | Verdict |
|---|---|
| Ask about the batches that the catch-up has applied | Rejected. The batch that is most likely to be open is in the tail. |
| Parse the unapplied log for batches | Rejected. It parses the gap twice, on a crash's critical path. |
| The gateway lists its written pulls, and a range of sequences in which all others are abandoned | Chosen. It is what a query by name would answer for each. The range ends at the first pull that can still be written, because the query may be a late duplicate. |

The fence still follows the seal. Before it, a candidate that dies would leave the gateways ignoring a living primary. A forced candidate has no seal quorum, so it
fences only after its epoch start is committed.

**Held pulls.** A fenced gateway pulls at once, so the primary holds pulls before it is active.

- **Trap: the floor.** An expired pull is answered with the lowest sequence that an open batch names. Computed before the tail, that would let the
  gateway forget the tail's pulls, and turn an unsent batch into an uncertain one. The floor is 0 until the tail is applied.
- **Failure: a pull that appends.** A later change let a pull append a record. `Recovery`'s invariant caught that in the random simulation, before any promise failed.
- **Failure: a report 1 ms late.** The fence and the epoch start both take one round trip to central. If the report lost that race, its range was ignored, and an
  abandoned batch cost another 60 ms. One seed of the scripted test showed it.

**Held payouts in the first batch.** A batch used to take only applied payouts. Applying a batch checks each member anyway, so the first one may name payouts that precede it in the same commit.
Otherwise they would miss the one held pull, and wait 120 ms for the next. That figure is computed; these changes were timed only together.

## The digest cross-check

Reading and verifying 50,000 receipts took several serial pages and a seventh of a promoted standby's samples in an earlier profile. A digest needs two sides that can really differ. The gateway's is computed from
the bank's receipts, with the hash of what the bank says it received. The shard's is computed from its payouts, with the hash of what the client asked for.

| Where the shard's side comes from | Verdict |
|---|---|
| A running digest in the state | Rejected. Every node would pay for every payout, and the value at an arbitrary replay point needs a history. |
| A second parse of the gap's log | Rejected. It repeats the parse, and needs a map of all unsettled payouts. |
| A listener, in memory, for batches after the replay point | Chosen. A follower that replicates computes nothing. After a restart the digests are missing, and the full comparison runs. |

One digest for each batch, instead of one for the range, lets the two sides leave out the open batches, whose requests may end between the read and the fence.
The gateway computes its side from the stored receipts on each read. A digest stored at arrival would be faster to read, but would slow every delivery and check less.

- **Wrong guess: hashing is free.** On the loop, the digests took 21 of 150 and 17 of 119 samples of the gap's application in two profiles. The loop now only collects references, and another thread hashes.
- **Requested at the seal, the digests were 10 ms late,** because east's gateway is further away than central's witness. They are now requested when the candidacy starts.
- **A lost region's gateway** used to cost its timeout of 700 ms. The listener knows which gateways got a batch, and the others get 150 ms from the request.

## Cold code

A standby has never run a primary's code. One failover loaded 257 classes and linked 317 lambdas. In a profile on the loaded machine, those took 23 and 17 samples of 4 ms on the loop.

| Option | Verdict |
|---|---|
| Load and link the node's classes on a background thread (`ClassPreloader`) | Chosen. Class loading left the profile. It does not initialize them, which could deadlock with the loop. |
| Serve the followers after the first commit has begun | Chosen. They were 23 of the 77 samples of one activation. |
| An AOT cache | Not built. It would also link the lambdas, but needs a failover as a training run in every build. |

Neither was timed alone. From activation to the appended result still takes 41 to 146 ms on the idle machine, and the commit that follows 104 to 130 ms instead of 60.

## Evidence-only mode without speculation

A catch-up stops at the first chunk without bodies, so the whole gap is applied after the seal. The first version took 4.85 s on an 8-vCPU machine, where 0.3.0 took 3.61 s (one run each).

- **Wrong guess: the reconstruction is bound by CPU.** The loop was half idle. Each page of receipts needs the previous page's cursor, so the round trips added up. The read now begins when the epoch start is appended,
  keeps up to 8 MiB, and parses one page ahead. Four pages may be uncommitted.
- Each empty body search waited for all other commits, and now waits only for its own.
- Followers' reports are held while the tail is applied, so the wait for sources counts from the seal.
- Smaller generations made the gap spill, for 25 samples of one profile. A gap may now take five generations.
- **Tried and reverted: searching all sources at once** after the first had nothing. Two replicas with the same bodies were then both read. One search for each site would have saved about 60 ms, by estimate.

These were timed only together. Alternately on the idle machine, with the command of `docs/performance.md`, in ms:

| | Detected | Gap applied and fenced | Signed off | Paying again |
|---|---|---|---|---|
| 5eb0dfb | | | | 3,151, 3,126, 3,068 |
| 5d78b45 | 1,213, 1,220, 1,217 | 2,156, 2,132, 2,066 | 2,825, 2,738, 2,604 | 3,035, 2,949, 2,804 |

The default timeout fell by 250 ms between the two, so at equal timeouts this mode would be about 70 ms slower than with speculation.

## Results and remaining limits

One run each on the idle machine, in ms. The two middle columns are from the node's `Recovered epoch` line. The default timeout is now 1,150 ms, so a silent death's floor is 1,462 ms.

| Case | Commit | Detected | Candidacy to gap applied | From there to the result | Paying again |
|---|---|---|---|---|---|
| Crash | 6054449 | 89 | 566 | 81 | 920 |
| Silent, 1,400 ms timeout, no preload | 6054449 | 1,474 | 270 | 173 | 2,131 |
| Crash, no latency, no preload | 6054449 | 53 | 1,039 | 136 | 1,417 |
| Crash, no latency | 5d78b45 | 53 | 526 | 41 | 709 |
| Silent | 5d78b45 | 1,219 | 229 | 146 | 1,818 |
| Its second death | 5d78b45 | 1,280 | 138 | 38 | 1,725 |
| Silent, 400 ms timeout | 5d78b45 | 525 | 613 | 68 | 1,426 |
| Silent, 500,000, no preload | 5d78b45 | 1,256 | 5,313 | 182 | 7,132 |

- **A crash, the short timeout and the large gap are limited by applying the gap on one thread,** at about 10 µs a payout. In the profile of 500,000, of 792 samples in the application, outcomes took 184, packing finished rows 173,
  new payouts 125, parsing 72 and freezing generations 69. No single item is large enough. Meeting those goals needs cheaper rows, or a sign-off before the gap is applied.
- **A silent death is limited by cold code.** It is 356 ms above its floor, of which about 290 lie after the seal.
- **A standby that has applied little is slower.** Without the preload, the same gap took twice as long in one run, probably because the compiler had not finished with that path.
- **The second death came after 15.6 s, not 10,** because the benchmark first read the bank's 800,000 receipts. It now reads them after both deaths.

## Alternating runs against 0.3.0

`bench failover --shards 1 --connections 1024 --warm-up 10 --preload` ran on one idle machine, in the order below. Release 0.3.0 (5eb0dfb) has no `--crash`, so for its crashes
`FailoverBenchmark` was changed to use `Death.RESET`. The last three rows ran later, on another machine of the same type. Every run passed the history check, and left no entry `unresolved` or `uncertain`.

Times are in ms. The steady p50 is that of the median second among the last five of the warm-up. Memory peaks are measured from the end of the warm-up.

| Case | Commit | Paying again | Signed off | p50 while the gap grows | Steady p50 | Preload, payouts/s | Node, gateway peak in MiB | vCPU wait in s |
|---|---|---|---|---|---|---|---|---|
| Crash | 5eb0dfb | 2,491 | 2,202 | 578 | 33.0 | 25,772 | 582, 401 | 15.2 |
| Crash | 4ace345 | 1,031 | 832 | 156 | 38.7 | 24,408 | 497, 447 | 1.3 |
| Silent | 5eb0dfb | 2,393 | 2,264 | 463 | 32.5 | 31,774 | 593, 431 | 0.6 |
| Silent | 4ace345 | 1,887 | 1,634 | 145 | 42.5 | 22,869 | 504, 443 | 3.5 |
| Crash | 5eb0dfb | 2,666 | 2,392 | 573 | 33.0 | 30,354 | 574, 409 | 5.8 |
| Crash | 4ace345 | 959 | 737 | 128 | 39.2 | 23,443 | 496, 449 | 4.8 |
| Silent | 5eb0dfb | 2,553 | 2,109 | 561 | 32.6 | 31,951 | 582, 391 | 1.1 |
| Silent | 4ace345 | 1,767 | 1,562 | 128 | 38.4 | 23,407 | 502, 455 | 1.2 |
| Crash | 5eb0dfb | 2,515 | 2,252 | 455 | 32.8 | 31,449 | 598, 415 | 1.4 |
| Crash | 4ace345 | 1,095 | 887 | 112 | 39.4 | 23,282 | 496, 443 | 1.4 |
| Silent | 5eb0dfb | 2,435 | 2,172 | 410 | 32.5 | 27,773 | 595, 390 | 4.0 |
| Silent | 4ace345 | 1,851 | 1,596 | 118 | 40.2 | 20,844 | 497, 441 | 16.4 |
| Two silent deaths, 10.3 s apart | 8c62386 | 1,791 and 1,700 | 1,586 for the first | 116 and 183 | | 26,117 | 509, 452 | 0.9 |
| Silent, 1,400 ms timeout | 8c62386 | 2,014 | 1,800 | 114 | | 23,345 | 498, 448 | 0.3 |
| Crash | 8c62386 | 801 | 626 | 123 | | 26,480 | 488, 447 | 0.2 |

The crashes differ mainly between the gap's copy and the sign-off, which took 307 to 535 ms. The preload is 24% slower than in 0.3.0, and these runs do not show why.
The steady p50 is 6 to 7 ms higher. By calculation, the longer commit interval explains about 5 ms of that.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The phases of a recovery

`shard.Recovery` has these phases, their timeouts and their invariants. Each recovery logs the time at which each phase began.

| Phase | What happens | Code |
|---|---|---|
| Take the epoch | The candidate takes the next epoch with a compare-and-set at a coordinator. To save a round trip, the coordinator forwards the seal request to the witnesses. | `failover.Candidacy` |
| Seal | Each witness fsyncs the new epoch for this one candidacy, and permanently refuses older ones. The candidate selects the witness log with the highest `(epoch, position)`. | `failover.SealQuorum` |
| Copy the tail | The **tail** is the part of that log that the catch-up has not applied. Its records keep their positions. The last ones come with the replies to the seal. | `failover.GapCopy` |
| Apply the tail | The candidate commits an **epoch start**, a record with the gap's range of positions. It then applies the tail, and that range becomes a ledger. Writes and pulls are held until then, because the state may lack keys. | `state.transitions.LedgerTransitions` |
| Configure | A new shard commits its first values in force. Writes resume after this phase. | `configuration` |
| Fence | Each gateway abandons the batches that it has not begun to write, and reports the others. The request went out right after the seal, so the answers have usually arrived. For a silent gateway, the primary waits until its send deadline has passed. | `outbox.GatewayFence` |
| Recover bodies | Missing bodies are read from witnesses and nodes, and checked against their hashes. None is missing by default. The phase waits for a slow source, but skips one that has been silent for 2 s. | `reconciliation.BodyRecovery` |
| Cross-check | The gap's batches are compared with the bank's receipts. | `reconciliation.StoreCrossCheck` |
| Query the provider | Payouts that are still uncertain or unresolved are looked up at the bank. | `reconciliation.ReceiptLookups` |
| Commit the result | The ledger is signed off automatically if no source contradicts another, or by an operator under the manual policy. Reads resume at the result, and sending at the sign-off. | `reconciliation.Reconciler` |

Usually no phase after the tail has to wait. One commit then holds the first 200 held writes, the open batches' outcomes, the result, the sign-off and the first batch.

Followers get the gap once it is reconciled, and at the latest 2 s after the new primary has applied it. The old primary comes back as a follower, and offers any bodies that are missing.

### The cross-check

Each gateway stores the receipts that the bank returned to it. Before the sign-off, they are compared with the gap:

| Batches | Comparison |
|---|---|
| Those with an outcome in the gap | One digest for each batch covers every key, payment hash, receipt ID and result. The gateway computes and stores it when the bank's receipts arrive, and the candidate computes it from its payouts. |
| Those without an outcome | Each receipt in the gateway's report is compared with the payout of its key. |
| All, after any difference | Every receipt of that gateway is read and verified. One that contradicts the log blocks the sign-off. |

Every receipt is also read after a forced failover, after a restart that lost the candidate's digests, and to reconstruct missing bodies. The ledger lists
a gateway that did not answer as unreachable. A few seconds after the recovery, the primary also compares the shard with the bank's whole receipt log, in the background,
and attaches the result to the ledger.
