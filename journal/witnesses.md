# Witnesses: what leaves the region before an acknowledgement

## Problem

The standby is asynchronous. A payout that was acknowledged, but neither replicated nor sent, exists only on the
primary's disk. If that disk is lost, no algorithm can name it. The ledger has to be exact by key, so something must
survive elsewhere before the acknowledgement.

## Options

| Option | Acknowledgement waits for | After the primary's region is lost |
|---|---|---|
| Plain asynchronous standby | The local fsync | Only payouts with a receipt can be listed |
| Synchronous standby | 70 ms for each of the two commits, and stops when the standby stalls | Nothing is lost |
| Three witnesses in the primary's region | A local round trip | Needs a forced failover; the ledger is incomplete |
| **Three witnesses in three sites** | 12 ms for each of the two commits | Every key, account and amount is listed |

The last is the default. The third is supported. Measurements are in `witness-placement.md`.

## Decisions inside the design

- **The chunk is the unit of the log.** A group commit forms one chunk, which is never split. Witnesses store it without
  parsing, stripping bodies is clearing one field, and every comparison of logs happens on chunk boundaries. The
  alternative, a message for each record, would have had the three witnesses parse and re-encode every record.
- **A body is the whole canonical request**, and the hash covers exactly those bytes. It repeats key, account and amount,
  about 50 bytes. In return a body describes itself: recovery reads bodies without evidence, checks one with a single
  SHA-256, and hands it to the gateway unchanged.
- **Every node drops the gap's bodies at the epoch start**, even one that had the original records. Otherwise a replica
  that was ahead would show `recovered` where the new primary shows `unresolved`. The first draft deleted those bodies.
  That would have destroyed the last copy on a replica that had loaded a snapshot and so has no log for them. They are now
  kept in `withheld_body`, which is offered to reconciliation and never shown.
- **Recovered bodies are written to the log again**, one record each. Declaring a whole range recovered would save that
  write, but a follower that had copied the same range without bodies from an earlier candidate would then believe that
  it had them.
- **A source may not trim until it has been searched.** The primary sends each witness its own trim position, held below
  any ledger that still needs bodies from it. Holding all trimming while any entry is unresolved was rejected: one entry
  that nobody resubmits would fill the witnesses.
- **A follower keeps an uncommitted chunk that the primary confirms**, in place of cutting its whole tail first. A revived
  primary's tail may be the last copy of those bodies.
- **A forced epoch is recorded at the coordinator and at each witness.** Otherwise two witnesses that were only cut off
  could later form a seal quorum for the abandoned history. The first version made a witness discard its log on learning
  of a forced epoch, which threw away bodies before they were searched. It now keeps a log that matches.
- **Followers pull.** The server keeps no stream state, and a candidate can catch up from any peer with the same code.
  The cost is half a round trip more lag.

## Bodies that survive their site

A test that loses east expected 1,240 reconstructed and 186 unresolved entries. At a load average of about 60 it got 626 and
0, and the others were `recovered`. That is what follows when east's witness takes over 30 ms, so that the others get the
bodies too. The system was right, and the test's premise was not. Accepting either result would have stopped testing
unresolved entries on a slow machine. So the 30 ms became the setting `body_timeout_ms`, which that test and the demo
raise to 10 s. Their assertions are unchanged.

## A witness behind the primary's base

Seeds 64202 and 42103 lost acknowledged payouts. A primary refilled witnesses only from its own log, and restarted one that was
behind that log at the log's base. That is harmless for a base that trimming made, since each region has passed it. But a base
can also come from a snapshot (64202), or from a state that was flushed ahead of its log before a power cut (42103), and then
it can lie beyond the other region. Two such resets and the loss of the primary's region left no copy of the records in between.
The limit was known, and was mistaken for a cost in availability: "needs a forced failover" is data loss.

| Option | Verdict |
|---|---|
| Refuse the reset until each region has passed the base | A deadlock. Followers catch up only from an active primary, which needs a commit, which may need that witness. |
| Reset, but withhold the readmission until then | The status is honest, and the evidence is still gone. A lagging witness would also need a log with a hole, and the seal a union of ranges. |
| A snapshot carries the log back to the witnesses' base | It does not cover the power cut, and a node that has the state but not yet that log could not stand. |
| The candidate prepends the older evidence to its own log | Every failover pays for a rare case, and followers must then not be served those chunks, which have no bodies. |
| **The primary forwards the evidence from another witness** | Chosen. No message or stored format changes, and the invariant is simple: every witness's log is contiguous from a position that each region has. |

`WitnessRefill` skips to the base only with a proof: the followers' reports, or another witness that has trimmed that far.
Otherwise it copies from a witness that has the base, twelve pages for each rejection, so it keeps no state between steps and
starts again from whatever the witness reports. If the only such witness is silent, it waits. It gives the evidence up only if
both others answer without it, or in a forced epoch.

The random seeds had found this twice in 100,000, because the loss needs two resets and then a region's death within seconds.
The monitor now checks each trim and reset against what the regions have reported, so that one early reset fails a seed.

## A region's only copy during a snapshot load

A node used to erase its state before it loaded a snapshot. The primary therefore let a region's most advanced node go last, which
did nothing for a region with one reachable node: losing the primary's region during that load lost the whole shard.

| Option | Verdict |
|---|---|
| Never reload a region's only node | It never catches up, and the witnesses fill. |
| Fetch the missing log from another follower | Often none has it. |
| **Load into a second database, and swap directories** | Chosen. It needs disk for two states, and up to 48 MiB of memtables during the load. |

It costs no time. `bench catch-up --new-standby --preload --shards 1` took 13.2 (on a noisy host), 11.1 and 11.3 s on `3dabdb0`, and
alternately 11.6, 11.3 and 10.7 s on `4861042`.

The primary's ordering rule is gone with it, and a loading node still answers reads within their budgets and can still stand.
Two cases came up while writing it. The source may restart from an old disk between its order and the first page, so a snapshot
that is not ahead of the node's own log is refused. A node that diverged at a forced failover still erases its data first, since it
would otherwise keep answering from the abandoned history.

The coverage path `snapshot.last-page` disappeared with this change. Since loads end at the header row, only empty snapshots had reached
it, so it had stopped meaning that a load completes. It now counts the page with the header.

A review by another model found two more cases. The refill let the first answer decide, although a witness that release 0.2.0 had reset early looks
trimmed; it now prefers any witness that has the evidence. And a source that restarts from an abandoned history can have a
higher position in an older epoch, so the epochs are compared too.

## Replicas behind the standby

The audit stopped west's standby, which was 5,200 positions ahead of west's replica, and destroyed east. The shard stayed
unavailable, and nothing said why. The witnesses had trimmed for the most advanced node of each region, as designed. But on a payroll day
replicas are routinely further apart than the slack of 10,000 positions, which is about 10 s. "The standby is dead too" then meant a forced failover.

| Option | Verdict |
|---|---|
| A larger fixed slack | It costs every witness that space always, and a hot shard outruns any number. |
| Trim only below every follower | One stalled replica would fill the witnesses and stop the writes, so replication would no longer be asynchronous. |
| **Below every reachable follower, while the witness is under a quarter full** | Chosen. The alarm is at half, so a stalled replica neither pages nor refuses. Beyond that the old rule applies. |

It also covers a region whose declaration as lost was not withdrawn, once its nodes answer again.
A node that cannot stand for this reason now logs it, and the runbook says to start the stopped nodes before forcing anything.

## The heap of the chunk index

Sizing that quarter showed an older fault. The capacity counted only bytes, but the index takes 20 to 30 bytes of heap for each chunk,
and at 300 payouts a second a shard's chunks hold one or two records. Appending small chunks to 40 logs with the witness's 768 MiB heap
ended in `OutOfMemoryError` at 32.3 million. By calculation, 40 shards get there about 50 minutes into a region's outage, at about half of
the 16 GiB: all witnesses would have died as the alarm began, and again at each restart. A node's log had no bound either.

| Option | Verdict |
|---|---|
| A sparse index, or one on disk | It removes the limit, but rewrites the journal's reads, recovery and compaction. |
| Only a larger heap | The smallest chunks would need over 6 GiB, and raising the capacity would bring the fault back. |
| **A capacity in chunks, beside that in bytes** | Chosen, with 33.5 million chunks and a 2 GiB heap. The alarm and the refusal use the larger share. |

At that capacity 956 MiB were live, the longest collection took 141 ms, and reopening the journal 8.5 s.

A node now keeps at most 1.5 million positions for a lagging region, beyond its usual 510,000. That is safe only since the two changes above: the witnesses
refill each other, and the region keeps its copy while it loads the snapshot.

It also made the primary's base move while a refill waited for its answers, which I had overlooked. One witness's answer was judged against the old
base, and the skip then went to the new one. The new check failed 6 of about 50,000 seeds on `40e06db` (2017118 was the first), and all six pass
once a step whose base has moved is repeated.
