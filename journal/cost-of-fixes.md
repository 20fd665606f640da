# What the fixes since 0.4.0 cost

Releases 0.5.0 to 0.6.1 only fixed bugs, and nothing was tuned. Each row is three runs of a commit, alternating with three of 0.4.0 (`31fd3e8b`), on 32 AMD EPYC vCPUs with no other work.

```sh
bin/payoutdb bench failover --shards 1 --connections 1024 --warm-up 10 --preload
```

| Measure | Commit | Its runs | 0.4.0 |
|---|---|---|---|
| A silent death, in ms | `1516b917` | 1,785, 1,870, 1,800 | 1,744, 1,763, 1,862 |
| A silent death, in ms | `b32b3267` | 1,833, 1,787, 1,912 | 1,806, 1,751, 1,805 |
| Payouts a second in the preload | `b32b3267` | 22,901, 22,306, 20,862 | 22,020, 23,205, 25,046 |
| A crash, with `--crash`, in ms | `daf9cf0c` | 922, 1,239, 1,103 | 827, 888, 977 |
| Payouts a second in the preload | `daf9cf0c` | 19,332, 20,239, 21,550 | 21,599, 24,653, 20,480 |
| A node's peak resident memory, in MiB | `daf9cf0c` | 488 to 500 | 485 to 497 |

The median silent death is 2% slower in both series, and the median preload 4% and 6%. The median crash is 24% slower, but other tenants made that series' host noisy.
The ranges overlap in every row, so three runs do not separate these differences from noise. No cause was looked for.

The larger costs are waits that the benchmark does not reach, such as the bank's lag bound after a full stop. Each bug's file in [`bugs/`](bugs) states its own.
