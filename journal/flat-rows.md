# Applying a payout without messages

## The problem

A standby applied a gap at about 10 µs a payout on one event loop, so 500,000 payouts took 5 s of that loop alone. The profile was flat: no method had over 5%.
Each payout built about 20 Protobuf objects, was serialized field by field, and was parsed twice, because the read-ahead parsed the chunk for its keys.

**Roofline.** A payout has four events: claim, record, batch and receipt. They read about 500 bytes of log, write about 500 bytes of rows, and need about six
dependent cache misses, for the account and for the two later lookups of the key. That is about 1 µs. A throwaway program without any rule took 1.6 µs on this kind of machine.

The machine was shared, at load averages of 20 to 150. Its CPU times vary by 30% between minutes, so two versions were compared only while they ran at the same time.
`docs/performance.md` has the quiet figures of the whole failover.

## Options

| Option | Verdict |
|---|---|
| A new log and row format, from SBE or FlatBuffers | Not built. Released logs and rows are Protobuf and must still open, so every rule would need two readers, and 150 million rows a migration. Rows have 45 fields, of which an ordinary payout uses 13; fixed offsets or tables of offsets would make every copy larger. Parsing was only 8% of the loop. |
| A separate fast path for ordinary payouts, behind a guard | Rejected. It states the rules a second time, and each new rule, such as a hold, must remember the guard. |
| Rules on a new, small interface | Rejected. 128 files name the row's type, the frozen rules of earlier releases included. |
| **A row class that implements the generated read interface, on the same bytes** | Chosen. The rules and the stored format are unchanged. |

`PayoutRow` has the 13 common fields as Java fields. Its evidence and body are slices of the chunk, so encoding them is a copy. All other fields are in a message, which for an
ordinary payout is the shared empty one. A rare change builds the whole message, as before. The cost is `ForwardingPayout`, with one line for each generated accessor; a
test compares every accessor and the bytes with Protobuf's.

## Steps

"Rules alone" is one thread that parses, applies and freezes 2 million payouts with UUID keys over 300,000 accounts, on a store in memory.

| Step | Measure | Before | After |
|---|---|---|---|
| `PayoutRow`; records read in place; index pages kept in UTF-8 | `bench state`, loop CPU of a gap, µs a payout | 7.6 | 5.4 |
| Rows encoded into one reused buffer; hashing 8 bytes at a time; neighbors share their currency, run and credential | Rules alone, µs; bytes allocated | 3.9 to 4.2; 4,480 | 3.4 to 3.8; 2,930 |
| Other threads parse a backlog, and read and decode its accounts | Not timed alone. That work was 38% of the rules' profile, and the earlier read-ahead's bookkeeping 13% of the loop's. | | |
| Pay runs encode themselves, and are packed when they finish; no sorting for a hashed store | Rules alone with runs of 2 payouts on the shard, loop and writer, µs. Not at the same time. | 7.3 and 2.7 | 4.8 and 0.8 |
| A young generation of 192 MiB and row generations of 48 MiB, instead of 72 and 16 | A cold JVM applies 500,000 payouts whose receipts follow 8,000 payouts later: loop CPU; pauses; process CPU, s. One run each. | 5.3; 4.8; 19.4 | 3.2; 1.4; 12.2 |
| Row generations of 96 MiB in a failover | The same | 3.2; 1.4; 12.2 | 3.0; 1.1; 10.9 |
| Other threads also decode the stored payouts that batches name, and the pay runs | The same with receipts 125,000 payouts later; with 8,000, loop CPU | 6.5; 2.5; 23.3. 2.43 | 5.5; 3.4; 25.9. 2.49 |

The larger generations cost memory: the heap is 512 MiB instead of 256, so a node misses the goal of 512 MiB in all, and keeps the limit of 1 GiB.

A row that another thread has read is current unless a generation that was unwritten at that time has its key. Those generations stay in memory, and a lookup tries them first. Only if
one has left memory does the loop read the row itself. So the loop does no bookkeeping for a prefetched row. The first version dropped a generation as soon as it was written, which
invalidated every running prefetch.

### The whole failover

A crash with a gap of 500,000 and a standby whose code is cold, on an idle machine with 32 vCPUs. Each is one run with a profiler, and includes the other changes of its time.

| State | Paying again, s | The standby's loop, CPU s | Its collector, CPU s |
|---|---|---|---|
| Before | 8.4 | | |
| `PayoutRow`, the reused buffer, and the [streamed copy](gap-copy.md) | 7.9 | 5.2 | 2.8 |
| Also parsing on other threads, and [row files](row-files.md) | 6.3 | 4.6 | 2.4 |
| Also the larger heap and generations | 3.9 | 3.2 | 1.1 |

## Wrong guesses

- **The compiler's two threads are a limit.** C2 takes 2.9 s of CPU in that failover. With six compiler threads and no uncommon traps, it took 3.75 s instead of 3.86 s, in one run each. That was not kept.
- **`bench state` measured the current rules.** Its log had no epoch start, so it ran the frozen rules of release 0.3.0. The first profile showed that. It now selects the current ones.
- **A benchmark whose receipts follow within 1,000 payouts stands for a gap.** Its rows stay in the cache and die young. Under a real burst thousands of payouts are open at any time. With
  generations of 16 MiB, about half of them were open at a generation's end, and so were written, read again and written again. The first two steps took the rules to 3.5 µs, and the real standby's loop still took 10.
- **Messages that another core has built cost more in cache misses than they save.** That was measured for whole parsed chunks of release 0.4.0. The rows are now a third of that size, and carry their accounts.
- **Allocation is the main cost.** A third fewer bytes gained about a tenth.
- **The index of pending payouts and a second lookup of each closed batch's members matter.** They had 5% and 2% of the profile. Sorted arrays for the first, and skipping answered members, gave 2.72 and 3.05 s
  against 2.97 and 2.98 s at the same times. The cache misses probably moved to the next access. Neither change was kept.

The change filter of a lagging follower removed two hashes for each applied payout, which was 3% of the loop. An applied hash is harmless, so it now removes them only when it needs the space.

## What is left

[A later entry](apply-cache-misses.md) continues from here. A payout that outlives its generation costs twice as much, because it is encoded, written and decoded once more. That is every payout of a long backlog. In the last run above, lookups of rows that have left the cache took 0.35 s of the loop, encoding and packing 0.32 s, and the indexes 0.2 s. Calling eight listeners for each row took 0.24 s, and only those that observe rows are now called; that was not timed alone. Rows in arrays, which a batch names by their index,
would remove most of the lookups. The loop could also leave the encoding to the writer, if finished rows were cheap for the collector.
