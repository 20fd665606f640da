# Applying a gap at the speed of memory

## The problem

After [flat rows](flat-rows.md), a crash with a gap of 500,000 payouts took 3.4 s, of which the standby's event loop computed for 3.2 s. The guess was cold code.

To test it, a real failover's log was recorded (523,677 payouts, 187 MB, in records of up to 1,000 payouts, of which 5,000 to 20,000 awaited their receipts at any time). One node replayed it three times in one JVM.
The loop took 2,617, 2,155 and 2,265 ms. So **warm code still took 4.2 µs a payout.** A quarter of that was in `HashMap.getNode`, `String.equals` and one probe of a table, which are a few instructions each.

A payout is visited three times: at its record, its batch and its receipt. Between two visits the process allocates tens of megabytes, so each visit finds nothing in the cache. It then follows about ten pointers, one miss after the other:
slot, node, key, row, evidence, account ID, slot, node, account, totals.

**Roofline.** The rules and the encoding take an estimated 1.2 µs when their data is in the cache. Three visits load about 30 cache lines, which take 3 µs one at a time, and 0.4 µs if they overlap. So one thread needs about 0.8 s for this gap.

"Shared" figures are from a machine at load averages of 40 to 150, where one version varies by 20%. "Idle" figures are from 32 vCPUs with no other work. After each step, a hash of the state's rows was unchanged, apart from the two
indexes whose pages differ between nodes, which it left out.

## Steps

| Step | Measure | Before | After |
|---|---|---|---|
| One index for a generation's objects and encoded rows, and short loops that load a record's rows first. Also shared summaries, and the pending index in blocks of positions. | Warm loop, ms, shared | 2,155; 2,265 | 1,345; 1,452 |
| The same | The whole crash, ms, idle | 3,382 to 3,707 | 2,781; 3,358 with pre-touched memory |
| Groups of 64 rows, which are loaded, changed and encoded together. No second lookup of an answered batch. Open payouts stay objects across a generation's end. | Warm loop, shared | 1,345; 1,452 | 1,318; 1,462: **no clear gain** |
| Shared currency strings, index pages that are encoded as they fill, and batched reads of the accounts | Warm loop, shared | 1,596; 1,510 | 1,406; 1,326 |
| [The warm-up](apply-warm-up.md) | First replay, wall time, idle | 1,598; 1,605 | 1,496; 1,366; 1,334 |
| A generation's fsyncs run beside its appends, and a failover delays RocksDB's flush | Not timed alone. A write took 60 to 180 ms more than its CPU time, and a flush up to 65 ms. On the idle machine a write now takes 20 to 80 ms more, and once took 156. | | |
| An eden of 256 MiB instead of 128 | Pauses of a replay, ms, idle | 180; 166 | 285; 126; 127 |
| | Pauses of the crash | 349 to 421 | 224; 223 |
| Slices of 350 KiB instead of 128 | Wall time, idle | 1,496; 1,366; 1,334 | 1,178; 1,321 |
| A new payout is encoded at once if it is held, or 24,000 are unsent | Pauses of a gap whose bank has paid a fifth, shared | 1,052; 1,069; 1,725 | 495; 462 |
| All but the larger slices | The whole crash, idle | 3,382 to 3,707 | 2,474 with a profiler; 2,799 on a busy host |

The slices became 256 KiB. The crash still had one full collection, so the heap became 672 MiB, with an eden of 224 and an old generation of 384. Its price is memory: a node's peak rose from about 700 to 870 MiB, or 927 with a gap of a million, and the limit is 1 GiB.
[The final crashes](tenfold-load-results.md) have both changes, and took 2,195 to 2,247 ms. Each still had its full collection, so the larger old generation failed at that.

## The design

**Loading changes nothing.** Java has no prefetch instruction, but a processor overlaps the misses of independent loads in a short loop. `TableRows.forEachPayout` runs a few such loops over 64 keys, one for each level of pointers.
The rules then run as before. The loops compare no key, so a wrong guess costs only time.

**One index.** A generation had a `HashMap` of objects and a table of encoded rows, and finishing a payout moved it from one to the other. An entry of `RowGeneration` has either form, so nothing is removed. New entries are indexed at the
next lookup, many at a time.

**The hash is `String.hashCode`,** mixed with a random multiplier. A string keeps that code, so the parsing threads compute it. But a client can choose keys with equal codes, which would make linear probing quadratic. So the fifth such key goes to a `HashMap`,
which sorts collisions into trees.

## What failed, and wrong guesses

- **Cold code is the main cost.** It was a sixth of the loop's time.
- **Groups of 1,000 rows overflow the second-level cache.** Groups of 64 removed the misses from the lookups' profile, but the total did not show it.
- **Page faults make the pauses long.** On the shared machine they were half of the pauses, and `AlwaysPreTouch` took those from 370 to 225 ms. On the idle one, pauses were 374 to 421 ms with it and 349 without. It was not kept.
- **The JVM's default inlining would pay off with a warm-up.** It took 1,390 ms against 1,334 to 1,496, and twice the compilers' time.
- **Smaller generations would spare the collector.** With half the size, pauses fell to 76 ms, but the replay took 1,910. With 1.5 times the size it took 1,331. Twelve slices in flight took 1,558, and eight collector threads 1,324.
- **The loop is the only limit.** Once it was faster, the four writes of a gap ran back to back, and the loop waited for them. That showed only in wall time.

## What stands in the way

The loop now takes about 2.1 µs a payout, against 1.6 above. Its profile is flat: a quarter loads rows, a third runs the rules, and a sixth encodes.
In the crash of 2,474 ms, the loop applied chunks for 1,204 ms, the collector paused for 224, and the first receipt came 391 after the sign-off. The writing thread needs 1.3 to 1.9 µs a payout, so it is the next limit.

A crash of 1.5 s therefore needs both on several threads. Two designs were estimated, and not built:

| Design | Gain | Why not |
|---|---|---|
| Other threads encode the finished rows | 14% of the loop, less 4% for handing them over | It adds their cache misses to the total, and a region's loss is limited by CPU time. A row could change while it is encoded. |
| One thread for each partition of the accounts | Up to three quarters of the loop | Pay runs, the change index and the members of a batch depend on the order across accounts. Only payouts without a run would be simple, and those are the benchmark's, not an employer's. |

In steady state, applying is 4 of a follower's 15 µs a payout, and 5.5 of the 36 on a primary's loop (6,000 payouts/s, shared, without the compilers). So it no longer limits a shard's rate.
