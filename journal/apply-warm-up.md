# Compiling a standby's code before its gap

## The problem

A standby that has applied only a few thousand payouts runs a gap in unoptimized code, while the compilers take about 3 s of CPU time. That is every standby after a restart on a quiet day, until the next payroll.
In a region's loss, all standbys compile at once, and the compilers took a quarter of the region's CPU time. Ordinary traffic does not prepare all of the code either, because only a backlog is parsed on other threads.

## Options

| Option | Result |
|---|---|
| More compiler threads | No gain; see [class-archive.md](class-archive.md) |
| No uncommon traps, so that an unseen branch discards no code | Warm code took 1,880 ms against 1,503, in one run each on a shared machine. |
| An imaginary log on a thread of its own | Not built. It needs a second event loop, and could initialize classes at the same time as the real one. |
| The same with a real store in a temporary directory | Not built. It would also compile the store's writes, whose first takes about 100 ms longer. But it can meet a full disk, and a crash would leave its files. |
| **An imaginary log, in short turns on the event loop, with rows in memory** | Built |

`ApplyWarmUp` applies 64,000 payouts through the real pipeline, to eight states of its own. It starts 8 s after the node, runs only while the node is the standby and no failover has begun, and takes about 3 s, with 4 to 5 s of CPU time.

| One node replays 500,000 payouts, on idle vCPUs | Wall time, ms | Event loop | Compilers | The process |
|---|---|---|---|---|
| Without | 1,598; 1,605 | 1,374; 1,349 | 2,497; 2,358 | 6,000; 5,920 |
| With | 1,496; 1,366; 1,334 | 1,087; 1,112; 1,102 | 1,229; 1,197; 1,228 | 4,870; 4,120; 4,330 |

With idle cores it gains about 0.2 s. It also saves a quarter of the CPU time, which matters when machines are shared.

## What failed

The first log was too regular. In a real failover, the JVM discarded the lookup's code at the first two keys with equal hash codes, which a gap has by chance. It discarded the parser's code at the first chunk that was a part of a larger
array. The log now has both. The store and the primary's start stay cold.

Most test clusters run without the optimizing compiler, and so skip the warm-up. Its log is seeded, and `ApplyWarmUpTest` applies that same log and counts its receipts.
