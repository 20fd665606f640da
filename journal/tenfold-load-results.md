# Measuring the work toward ten times the load

All runs had 32 AMD EPYC vCPUs with no other work, on a host with other tenants. All passed the history check. Release 0.6.1 (81c5286b) ran with this release's
`KeySpace`, load generator and failover benchmark copied into it.

## Changes to the benchmarks

| Change | Why | What it found |
|---|---|---|
| Pay runs of log-normal sizes, with a median of 5 and a mean of 60 | 500,000 employers pay 30 million workers. The delay after a request grows with its rows, because Poisson requests would send a huge run at 20 times the rate. All runs are of one employer, so that 0.6.1 can run them. | A payout in a run costs about twice as much as one without. |
| `bench failover` fails if a read is refused or a write is never acknowledged | The old figures had only answered requests. | 0.6.1 refuses about 700 reads in a crash that lasts 1.1 s. See [held-reads.md](held-reads.md). |
| Memory without mapped files | Row files are mapped. | 700 MiB, where the resident size includes page cache. |

A write that is refused and then acknowledged on a retry does not fail the run. The report lists its error. 0.7.0 had none in the final runs, and 0.6.1 had over 14,000 with the large gap.

At 40,000 offered payouts/s, of which the shard took 26,000, the simulated bank used 0.4 cores, the proxy 0.2 and the generator 1.6, with its retries. They were not tested at 50,000 accepted payouts/s, which no shard reached.
The gap of 500,000 crosses the proxy in about 0.55 s, beside its application.

## The final crashes

Commit f887a124 and 0.6.1, alternately, with the commands of [Performance](earlier-performance.md#failover). Times are in ms from the death. The vCPUs waited for the host for at most 5 s in a run, and for 13 s in the first of 0.6.1.
It adds [overlapped cache misses](apply-cache-misses.md), a [warm-up](apply-warm-up.md) and shorter steps of a failover to the earlier crashes below. The generator of 0.6.1 lacks this release's last changes, such as the optional peak.

| Gap | Version | Sealed | Copied | Signed off | **Paying again** | Write p99.9; max | Read p99.9; max | Failed reads | Standby's GC pauses | Preload, payouts/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | 0.6.1 | 198 | 2,358 | 7,969 | **8,271** | 8,864; 8,905 | 2,039; 2,060 | 2,678 | 1,364 | |
| | 0.7.0 | 187 | 675 | 1,913 | **2,195** | 2,103; 2,103 | 2,306; 2,476 | 0 | 249 | |
| | 0.6.1 | 214 | 2,447 | 7,025 | **7,294** | 8,106; 8,139 | 2,042; 2,078 | 2,361 | 1,348 | |
| | 0.7.0 | 192 | 815 | 2,005 | **2,247** | 2,187; 2,187 | 2,312; 2,441 | 0 | 257 | |
| | 0.6.1 | 218 | 2,324 | 7,090 | **7,338** | 8,028; 8,036 | 2,060; 2,071 | 2,383 | 1,263 | |
| | 0.7.0 | 205 | 747 | 1,997 | **2,229** | 2,191; 2,191 | 2,273; 2,284 | 0 | 249 | |
| 50,000 | 0.6.1 | 199 | 395 | 816 | **1,017** | 1,030; 1,030 | 2,449; 2,476 | 525 | 94 | 18,564 |
| | 0.7.0 | 210 | 210 | 449 | **640** | 622; 622 | 1,185; 1,468 | 0 | 14 | 29,200 |
| | 0.6.1 | 215 | 367 | 803 | **1,101** | 980; 980 | 2,228; 2,238 | 733 | 108 | 20,150 |
| | 0.7.0 | 280 | 281 | 474 | **657** | 667; 667 | 887; 1,421 | 0 | 24 | 27,627 |
| | 0.6.1 | 248 | 485 | 982 | **1,177** | 1,130; 1,130 | 2,404; 2,417 | 719 | 115 | 18,461 |
| | 0.7.0 | 192 | 233 | 491 | **689** | 692; 692 | 957; 1,532 | 0 | 17 | 29,792 |
| 50,000, silent | 0.7.0 | 1,331 | 1,332 | 1,515 | **1,707** | 1,663; 1,663 | 2,080; 2,339 | 0 | 13 | |
| 1,000,000 | 0.7.0 | 226 | 1,141 | 3,456 | **3,698** | 3,664; 3,664 | 3,760; 3,875 | 0 | 387 | |

| Ratio of the medians | Result | Least acceptable |
|---|---|---|
| A gap of 500,000 | 0.304. The pairs had 0.265, 0.308 and 0.304. | 0.3: **missed, by 28 ms** |
| A gap of 50,000 | 0.60 | 0.65: met |
| The preload's rate | 1.57 | 1.8: missed |

A node's memory without files peaked at 864 to 872 MiB with 500,000, and at 927 MiB with a million. The larger old generation did not remove the full collection: each gap of 500,000 still had one.
A large gap on a shard with 100 million payouts was not measured.

## The earlier crashes

Commit 3bb0be46 and 0.6.1, alternately, with the commands of [Performance](earlier-performance.md#failover). Times are in ms from the death.
The preload had 200,000 accounts instead of 750,000, to save time.

| Gap | Version | Sealed | Copied | Signed off | **Paying again** | Write p99.9; max | Read p99.9; max | Failed reads | Standby's GC pauses | Preload, payouts/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | 0.6.1 | 203 | 2,546 | 7,575 | **7,855** | 8,602; 8,708 | 2,031; 2,047 | 2,599 | 1,369 | |
| | 0.7.0 | 199 | 734 | 3,501 | **3,707** | 3,705; 3,705 | 4,264; 4,354 | 0 | 472 | |
| | 0.6.1 | 226 | 2,324 | 7,503 | **7,778** | 8,454; 8,602 | 2,024; 2,038 | 2,534 | 1,304 | |
| | 0.7.0 | 207 | 753 | 3,090 | **3,382** | 3,256; 3,256 | 3,815; 3,824 | 0 | 411 | |
| | 0.6.1 | 231 | 2,648 | 7,968 | **8,191** | 8,962; 8,962 | 2,033; 2,046 | 2,629 | 1,271 | |
| | 0.7.0 | 212 | 763 | 3,132 | **3,385** | 3,324; 3,324 | 3,895; 4,010 | 0 | 471 | |
| 50,000 | 0.6.1 | 210 | 462 | 949 | **1,150** | 1,132; 1,132 | 2,138; 2,142 | 723 | 134 | 18,120 |
| | 0.7.0 | 209 | 209 | 621 | **815** | 818; 818 | 2,058; 2,206 | 0 | 32 | 26,662 |
| | 0.6.1 | 192 | 406 | 828 | **1,027** | 1,011; 1,011 | 2,421; 2,429 | 735 | 93 | 18,574 |
| | 0.7.0 | 188 | 189 | 532 | **744** | 719; 719 | 1,900; 2,020 | 0 | 30 | 27,323 |
| | 0.6.1 | 208 | 425 | 843 | **1,093** | 1,014; 1,014 | 2,537; 2,583 | 662 | 125 | 18,445 |
| | 0.7.0 | 185 | 198 | 597 | **827** | 888; 888 | 2,055; 2,175 | 0 | 36 | 26,701 |

The medians are 0.43 and 0.75 times those of 0.6.1. The least acceptable ratios were 0.3 and 0.65, so **both are missed.** The preload is 1.45 times as fast, against 1.8.
A shard with 100 million payouts and a region's loss were not measured.

Three more cases ran once each at commit 3ce1fa5a, without a preload. The host was busy: the vCPUs waited for it for 24, 83 and 238 s in all.

| Case | Paying again, ms | Remarks |
|---|---|---|
| A silent death, 50,000 | 1,852 | Detected at 1,229, and signed off at 1,568. No request failed. |
| A crash, 1,000,000 | 6,872 | Linear in the gap, with 716 MiB. 2,272 reads failed, and writes were refused and retried, because the recovery outlasted the routers' hold of 5 s. The simulated bank reached 2.1 GiB, with a heap limit of 2 GiB. |
| A crash of one of three shards, 50,000, with `--connections 8192` | 1,385 | **It says nothing about the other shards' reads,** whose p99 was 11.5 s before the stall. 27,448 reads failed. Whether the host, the generator or the router was the limit was not found. The other shards' write p99 rose from 196 to 286 ms. |

## The final comparison with PostgreSQL

[A later comparison](front-end-cpu.md) showed no gain over this one.

Commit 563f1c72. Six alternating runs would have taken over half an hour, so each pair ran at the same time on separate halves of the machine. They shared the disk and the memory bus.
PostgreSQL's medians are within 4% of those that it had [alone](uuid-baseline.md). The first pair was slower on both sides.

| Operations for each CPU second | Window | payoutdb | PostgreSQL | Ratio of the medians | Least acceptable |
|---|---|---|---|---|---|
| Single payouts | 60 s | 3,228, 3,782, 3,857 | 2,974, 3,550, 3,469 | 1.09 | 1.5: missed |
| Batched payouts | 60 s | 5,044, 5,609, 5,530 | 4,944, 5,993, 5,706 | 0.97 | 1.2: missed |
| Single reads | 20 s | 16,505, 18,567, 18,077 | 9,378, 9,533, 9,297 | 1.93 | 2: missed |
| Bulk lookups | 20 s | 55,463, 58,426, 61,858 | 65,328, 68,684, 68,823 | 0.85 | 1.2: missed |
| Pay runs | 30 s | 2,412, 2,507, 2,740 | 3,989, 5,684, 5,867 | 0.44 | |

| CPU µs of the median run | Total | Followers | Primary | Routers | Gateways | Witnesses | Coordinators | JIT, of the total |
|---|---|---|---|---|---|---|---|---|
| A single payout | 264 | 68 | 56 | 66 | 41 | 27 | 6 | 26 |
| A batched payout | 181 | 67 | 44 | 16 | 26 | 22 | 5 | 12 |
| A payout in a pay run | 399 | 199 | 119 | 25 | 27 | 24 | 5 | 21 |
| A single read | 55 | 10 | 2 | 38 | 2 | 2 | 2 | 2 |
| A looked-up key | 17 | 8 | 1 | 7 | 1 | 1 | 1 | 1 |

## The steps

**One run each,** and runs differ by about 15%. Each row adds several changes, so none is a single change's gain. The crashes had a profiler on the standby, which slows them, and no preload.
The CPU figures had at most 200,000 accounts and windows of 10 to 20 s, so that about 50 µs of each is JIT compilation.

| Commit | What it adds | Gap of 500,000: copied; paying again | 50,000 | Batched payout, µs | In a pay run |
|---|---|---|---|---|---|
| 0035ab4a | | 2,516; 8,422 | 1,324 | 358 | 619 |
| 5e8f3fcb | The streamed copy, stored digests, and a payout's row as plain fields | 993; 7,897 | 1,039 | 392 | |
| 2b94923f, with `row_files_enabled=1` | Row files, parsing on other threads, fingerprints, and a [class archive](class-archive.md). The host was busy. | 867; 6,303 | 875 | 284 | 402 |
| d9f69bce | A larger heap and larger generations | 730; 3,864 | | 246 | |

## Where the time went at the earlier crashes

[A later entry](apply-cache-misses.md#what-stands-in-the-way) has the present profile.

- **The large gap.** At d9f69bce the standby's loop took 3,168 ms of CPU time, of which 2,192 applied chunks: 812 for outcomes, 580 for new payouts, 324 for batches and 324 for packing rows.
  Beside it, C2 took 2,850 ms, because that standby had applied only about 3,000 payouts before.
- **Every failover** takes about 0.2 s from the sign-off to the first receipt, against a floor of 0.12 s.
- **The slowest reads** with the small gap take 2 s, although the shard pays after 0.8 s. The cause was not found.
- **Compression** for followers is at most 8% of the primary's loop at its peak, or 2.5 µs a payout. Compressing a range once for all followers was not built, because they fetch different ranges at different times.
- **A witness** has no hot spot. At 4,000 payouts/s its largest items were `fdatasync` and system calls for each message, after the compilers. Nothing was changed.
