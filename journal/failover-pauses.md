# A gap without a full collection

## The problem

A crash with a gap of 500,000 took 2.2 s, of which the collector paused the standby for 250 ms. One full collection took 90 to 140 ms of that. A larger old generation [had not removed it](apply-cache-misses.md).

## The cause

Two things filled the old generation, or seemed to.

- The slices, read-ahead blocks and open payouts that are live at any time take about 40 MiB. A survivor space had 32, so each young collection promoted objects that were about to die.
- The parallel collector starts a full collection when the *padded* mean of the promoted bytes exceeds the free space. The padding is three deviations, and a gap's promotions vary between 10 and 70 MiB.

A profile of that crash (commit f384d79d, 2.5 s with the profiler) had these CPU times in its first 2.6 s, in ms: the event loop 2,041, the disk and parsing threads 2,113, the compilers about 2,100, the collector 773 and the copy's TLS 327.
The loop applied chunks for 1,197, and no method had over 6% of that. At the promotion, the JVM discarded much of the compiled code that applies a receipt, because the warm-up had no gap ledger and only one listener.

All runs had 32 AMD EPYC vCPUs, on a host with other tenants. Only the final runs and one on the large shard included the history check.

## The changes

| Change | Its own gain |
|---|---|
| `PromotedPadding=0` | No full collection in six of seven runs with the earlier heap layout, some of which also varied another option. Each of three runs without it had one. The seventh ran while the host withheld much of the CPU time. The old generation was still nearly full. |
| Survivor spaces of 53 MiB, in a young generation of 320 | The heap after the gap's last collection had 278 MiB instead of 373, in one run each. |
| Both | Pauses of 160 and 135 ms, against 257 and 230 |
| The loops that [overlap cache misses](apply-cache-misses.md) also load a receipt's key, the record's bytes and the prefetched account. | **Not shown.** The profile had 7% of the loop in those misses. A replay's loop took 1,133, 1,239 and 1,416 ms with it and the next change, and 1,106, 1,618 and 2,025 without. |
| [The warm-up](apply-warm-up.md) has a failover, three classes of listeners, and receipts for payouts that are already written. | The compilers took 1,037 to 1,230 ms in a replay, against 1,191 to 1,864. With a gap of 50,000, the time from the sign-off to the first receipt was 169 to 185 ms, against 178 to 198. |
| No row tail is sealed for 10 s after a write of a gap, unless over 10 are unsealed. | **Not timed.** The sealer used to wait only during writes above 50 MB/s, which a saturated machine does not reach. In a region's loss on six shards it took 1.0 of about 11 busy cores. |

All but the last, alternately with their parent commit, in ms from the death until the shard paid again:

| Gap | Before | After |
|---|---|---|
| 500,000 | 2,408; 2,209 | 2,116; 2,148 |
| 50,000, with a tenth of the reads and no preload | 824; 609; 688 | 561; 541; 607 |

## What failed, and what was not built

- **These showed no gain above the noise:** a warm-up of 128,000 payouts, no type speculation, more inlining, and a pre-touched heap of 900 MiB. Generations of two thirds the size had one good run, which was not repeated.
- **The same replay's loop takes between 1.1 and 2.0 s of CPU time.** The guess is that it depends on whether the parsing threads share a last-level cache with the loop. That was not tested. It hides any gain below 10%.
- **Two clusters on the halves of one machine** disturbed each other too much to rank the options by time. Only their heap sizes were usable.
- **Encoding finished rows on another thread** would take at most 0.2 s from the loop. It adds CPU time, and the simulation would hardly reach it.
- **One sequential read for all shards of a witness** was not built. In [the region's loss](payday-at-full-size.md), west's witnesses were 43% idle, and the last shards had copied their gaps 10 and 15 s before they had applied them.

The goal of 1.5 s needs the rules on several threads. Without any pause and with rows encoded elsewhere, the crash would still take about 1.8 s.

## The final crashes

Commit aa3b4929 and release 0.6.1 ran alternately. That release was 81c5286b with the load generator, history check and failover benchmark of f384d79d, less the two checks that need the API of 0.7.0: submitted payouts, and epoch IDs in tokens.

```sh
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 8 --gap 500000 --reads-per-shard 500
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 10 --preload --accounts-per-shard 200000
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 8 --gap 1000000 --reads-per-shard 500
bin/payoutdb bench failover --shards 1 --connections 1024 --warm-up 10
```

**Each run had 24 vCPUs, while the history check of the run before it used the other 8.** So the times are not comparable with [the earlier ones](tenfold-load-results.md), which had all 32. Every run kept all promises, and no write failed.

| Gap | Version | Sealed | Copied | Signed off | **Paying again** | Write p99.9; max | Read p99.9; max | Failed reads | A node's MiB without files | Preload, payouts/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | 0.6.1 | 230 | 2,365 | 7,799 | **8,088** | 8,602; 8,675 | 2,079; 2,086 | 2,614 | 463 | |
| | 0.7.0 | 206 | 825 | 2,132 | **2,318** | 2,302; 2,302 | 2,433; 2,554 | 0 | 942 | |
| | 0.6.1 | 198 | 2,615 | 7,514 | **7,781** | 8,335; 8,335 | 2,032; 2,039 | 2,518 | 453 | |
| | 0.7.0 | 190 | 736 | 1,859 | **2,113** | 2,034; 2,034 | 2,130; 2,142 | 0 | 833 | |
| | 0.6.1 | 199 | 2,807 | 8,383 | **8,681** | 9,216; 9,339 | 2,051; 2,062 | 2,874 | 455 | |
| | 0.7.0 | 183 | 818 | 2,056 | **2,238** | 2,232; 2,232 | 2,677; 2,927 | 0 | 900 | |
| 50,000 | 0.6.1 | 212 | 436 | 942 | **1,161** | 1,136; 1,136 | 2,171; 2,363 | 714 | 436 | 17,897 |
| | 0.7.0 | 214 | 214 | 379 | **580** | 510; 510 | 1,109; 1,374 | 0 | 708 | 33,003 |
| | 0.6.1 | 202 | 376 | 835 | **1,018** | 1,025; 1,025 | 2,554; 2,587 | 689 | 433 | 18,688 |
| | 0.7.0 | 192 | 192 | 432 | **629** | 601; 601 | 1,246; 1,548 | 0 | 717 | 33,509 |
| | 0.6.1 | 230 | 447 | 996 | **1,211** | 1,184; 1,184 | 2,322; 2,339 | 1,024 | 432 | 16,781 |
| | 0.7.0 | 200 | 201 | 399 | **559** | 560; 560 | 1,109; 1,325 | 0 | 711 | 31,044 |
| 1,000,000 | 0.7.0 | 206 | 1,366 | 3,610 | **3,822** | 3,813; 3,813 | 3,893; 3,895 | 0 | 967 | |
| 50,000, silent | 0.7.0 | 1,353 | 1,386 | 1,570 | **1,749** | 1,705; 1,705 | 1,786; 1,858 | 0 | 502 | |

| Ratio of the medians | Result | The pairs | Least acceptable |
|---|---|---|---|
| A gap of 500,000 | 0.277 | 0.287, 0.272, 0.258 | 0.3: met |
| A gap of 50,000 | 0.50 | 0.50, 0.62, 0.46 | 0.65: met |
| The preload's rate | 1.84 | 1.84, 1.79, 1.85 | 1.8: met, narrowly |

**The median with 500,000 is 2.24 s, as it was before.** The ratio fell from 0.304 because 0.6.1 took 8.09 s under these conditions instead of 7.34. Only the two pairs against the parent commit show the changes' gain, of 3 and 12%.
The standby's pauses were 183, 135 and 158 ms, without a full collection. With a million they were 365 ms, with one. A node's peak memory rose by up to 70 MiB, and stays under its limit of 1 GiB.

The goals of 1.5 s, 0.55 s, 3 s and 1.6 s are all missed.

## A shard with 100 million payouts

`bench fill --payouts 100000000 --random-keys` took 400 s and 34 GB, as in [Benchmarks](../docs/benchmarks.md#a-large-shard). Each crash ran on a fresh copy of that cluster, with `--dir` and `--receipts-by-key`, at commit 4f0d4b38 on all 32 vCPUs.
The page cache was not limited, and the five nodes shared their files, which is easier than a deployment. Release 0.6.1 was not run on such a shard.

| Gap | Copied | Signed off | **Paying again** | Remarks |
|---|---|---|---|---|
| 500,000 | 983 | 2,996 | **3,347** | The first run after the fill. No history check. |
| 500,000 | 1,008 | 2,313 | **2,489** | All promises kept, no failed read, and 931 MiB |
| 50,000, with the default reads and no preload | 228 | 520 | **717** | No history check |

Against the medians of 0.6.1 on a *new* shard, these are 0.41, 0.31 and 0.62 times as long. So the ratio of 0.3 is not shown for a large shard. Why the first run was slower was not found.
