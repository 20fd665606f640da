# The baseline

**Commit 888a557** is the first that does the whole job and can measure it. Later versions are timed against it:

```sh
bin/payoutdb bench failover --gap 50000 --seed 1
```

That is two shards with TLS, fsync and site latency, each offered 300 payouts/s and 5,000 reads/s. After a warm-up of
20 s, the followers of shard 0 are stalled, a payroll of 50,000 fills the gap, and the primary is destroyed silently.

**Death to paying again: 6.3, 6.5 and 7.0 s.** Every entry was `recovered`, none was uncertain, and the check passed.

The machine has 32 AMD EPYC cores, which other builds and clusters shared. The last six runs alternated with f8f4991.
Times are milliseconds from just before the kill.

| Commit | Seed | Load average | Gap | Detected | Sealed | Gap copied | Promoted | Signed off | Paying again | Reads answered |
|---|---|---|---|---|---|---|---|---|---|---|
| 888a557 | 1 | 135 | 54,186 | 1,543 | 1,823 | 2,203 | 6,717 | 11,863 | 12,148 | 30% |
| 888a557 | 1 | 30 | 51,687 | 1,483 | 1,642 | 1,740 | 4,124 | 6,239 | 6,490 | 32% |
| 888a557 | 2 | 55 | 50,971 | 1,404 | 1,572 | 2,031 | 3,907 | 6,029 | 6,305 | 67% |
| 888a557 | 3 | 34 | 51,285 | 1,488 | 1,705 | 1,856 | 4,556 | 6,755 | 7,002 | 61% |
| f8f4991 | 1 | 55 | 51,000 | 1,485 | 1,651 | 2,253 | 4,257 | 6,466 | 6,726 | 55% |
| f8f4991 | 2 | 34 | 50,989 | 1,455 | 1,640 | 1,893 | 4,291 | 6,415 | 6,709 | 46% |
| f8f4991 | 3 | 32 | 50,839 | 1,478 | 1,639 | 1,802 | 3,556 | 5,354 | 5,565 | 59% |

The first row is the very first run, on a starved machine. In the others, a node's peak RSS was 417 to 436 MiB.

## How to read them

- Two steps take two thirds of the time: about 2.2 s from the copied gap to the promotion, and 2.1 s from there to the
  sign-off. Detection takes 1.45 s, and the first receipt follows the sign-off by 0.25 s.
- The read load was not carried in full. The last column is for the seconds after the kill, when half of the reads
  target the dead shard. The generator also dropped reads at its limit of 1,024 connections, which is now 4,096, and
  the generator of 888a557 falls behind its schedule (`load-generator.md`). To compare like with like, start each
  version with `cluster up`, and run one version of `bench failover --dir` against both.
- The provider keeps up with the burst, so nearly all of the gap has reached the bank before the death.
- The first two runs ended with 5 and 4 ledgers instead of 3: busy primaries were deposed without a fault. The check
  passed there too.
