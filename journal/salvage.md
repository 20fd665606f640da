# Salvage: the payouts of a process that returns

## Problem

After a forced failover, a witness or a node of the lost site often comes back with its disk. It has acknowledged payouts that the shard lacks. Nobody read the witness, and the node
archived its log in a format that no command reads. The operator could only run every payroll again, if the files still existed.

## What to do with them

| Option | Verdict |
|---|---|
| Merge the lost records into the log | They assume a state that the shard has left. Keys may have been used again since. |
| Create the payouts, and send them | Their cancellations may be in a part that no source has. A corrected file may already have paid the wage. |
| Create them as `uncertain` | It takes their keys, and each needs a cancellation and a replacement under a new key. A payroll that is run again would then pay nothing. |
| An offline tool that reads a data directory | It needs access to each machine, leaves no record, and cannot stop a witness from truncating. |
| List them in the ledger, and export the requests | Chosen. A payout is created only by the ordinary write, with all its checks. |

A cancellation, resolution, replacement or receipt that the source does have keeps the payout out of the export. It follows the payout in the log, so the list is refused while a source is being read.

The first plan exported CSV. `pay` reads CSV as people write it: it trims cells, has no metadata, takes one pay run for the whole file, and would have kept the apostrophe that protects a
reference such as `=1+1` in a spreadsheet. The original client's retry would then conflict, and a run's cancellation would miss the payout. So the export is JSON Lines, with the API's own requests and a digest.

## Keeping the records until they are read

**A witness outside the group** gets no appends, so nothing had to change. It is polled for ever, because it may return without its volume first.

**A witness in use** truncated its log at the first append. Holding appends back until it is read would deadlock, because the salvage may need that witness to commit. Copying the tail blocks all its shards.
It now sets the whole log aside, which costs one metadata write, and is refilled like an empty one.

**A node** gets no answer to its fetch until it is read. I first gated only the nodes that the primary finds diverged. That misses the most likely source, the old primary: it stores its commit position after the
acknowledgement, so after a power cut its last payouts are an "uncommitted" tail, which an ordinary fetch replaces. The fetch now names the tail's end. For the same reason such a node starts no candidacy by itself.
The price is that the list can have a request that was never acknowledged, which its client has to repeat anyway.

Reading the nodes' archive files instead would need no gate, and would also cover a repair. But a node keeps only 2 million positions, and an undetected rollback can fork long before them, so the rows are needed in any
case. A node with a damaged state may therefore still archive its log unread.

## Memory and time

The primary reads one page of at most 256 KiB, commits it, and then asks for the next. Each payout is one log record and one row, so the listing pages by position like any other. The source keeps no session: a part is named by a
hash of its log's shape, and the ledger stores the parts that are complete. A new primary begins an unfinished part again, and appends only what the rows lack. One source is read at a time, or three witnesses would each append the same payouts.

A new payout looks up the salvage only while some salvaged payout is missing, so the ordinary write pays one comparison.

`SalvageIT` passes with `-Dsalvage.payouts=200000` on real processes with their default heaps: four sources are read, and the export has 56 MB.

Full witnesses still take salvage records. Otherwise the forked region could not rejoin, and they could never trim.

## Two faults that a model found afterwards

**A repair bypassed the salvage.** The primary holds a forked node's fetch until its payouts are salvaged. But a node with a damaged state loads a snapshot from any peer without a fetch, and then archived its intact log.
It now waits for the primary, as it does for a search of bodies, if the snapshot has a forced ledger after its log's last epoch. Waiting in every repair was rejected, because a shard may need that repair to get a primary at all.
A fork of an undetected rollback has no forced ledger, so a repair also compares its committed end with the snapshot's epochs, and never installs over a fork.

**`latest` named the wrong ledger.** The runbook moves the role back after the lost site returns, and `ledger salvage list latest` then reported the switchover's 0 missing payouts. For these commands, `latest` is now the newest incident that has missing payouts.

## Two more losses, found by reading and then reproduced

**A candidate dropped its tail.** The gate on fetches does not cover a candidacy, which copies from the witnesses. So a node with such a tail started no candidacy by itself, but an operator's
`failover` still named it, forced or not, and the remedy in `status` even advised that. The acknowledged payout then existed only in an archive file.

| Option | Verdict |
|---|---|
| Refuse the operator too | If it is the last node, the shard never gets a primary, and only a primary can salvage. |
| Put the tail's payouts into the new epoch's first chunk | The tail is truncated before the gap is copied, so a crash in between loses it. |
| Read the archive file | Archives have no index and no release, and every ordinary truncation writes one. |
| Keep the tail as a further log of the journal, as a witness does | Chosen. The journal orders the copy before the truncation, and the salvage already reads logs. |

The rule that blocked the automatic candidacy is deleted, so the last node now takes over without an operator. After a forced failover, the primary polls the nodes and itself for such logs, because
the candidate may fail and return as a follower.

**A witness trimmed its detached logs.** A witness that skips records keeps its older ones in a detached log, until the trim position passes them. A forced failover to a lagging replica discards those
records too, but only the active log was set aside. The new history's trim position then deleted them, and they were no part of the salvage. The detached logs are now set aside with the active one.
My first scenario did not show it: the append that detaches a log also trims it, unless the witnesses are keeping records for a slow replica. That is the very replica to which such a failover goes.

The trimming of the active log is safe, in a recovery too. It stops at the record that precedes the append, which both histories have, and so do all before it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Salvage

A process that returns may have acknowledged payouts that a forced failover or a rollback has lost. The primary reads it page by page, and commits each payout that the shard lacks
as a salvage record, with any cancellation that follows it. Those records fill a list in the ledger, and create no payout. The code is in `reconciliation.Salvager`.

| Source | What is read | What keeps it until then |
|---|---|---|
| A witness outside the group in use | Its whole log | No primary trims it. |
| A witness in use | Its logs from before the forced epoch | It sets them aside instead of truncating or trimming them, and deletes them once each region has the salvage. |
| A forked node | Its log after the fork, uncommitted records included, and its rows where the log is trimmed | Its fetches get no answer. It then archives its data and reloads. |
| A candidate | Its uncommitted records from before the forced epoch | It sets them aside like a witness, before it copies the witnesses' log. |

A node whose state is damaged offers only its log, and its repair waits until that is read.

### Paying a salvage export

Pause the outbox, and pay the export. It has the original requests with their keys and pay runs, so paying it twice is safe. It also has whole account numbers, so delete it afterward.
To leave a payout out, delete its line and pass `--expect-count`. A run is refused as a whole if a file or a run may have paid one of its wages since, under another key.
A run whose declaration was lost has no period, so any later payment to the same destination counts. The same holds for a run's rows that are submitted without a file and a period in the first hour after the loss. Repeat the cancellations of that time, and then resume.
