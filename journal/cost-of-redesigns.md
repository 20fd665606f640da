# What the redesigns of 0.7.0 cost

Epoch IDs, the payout lifecycle, pay files and the checks of the bank add work to paths that every payout takes. This is their cost together, at 3cfd3f3c
against release 0.6.1 (81c5286b). Both had UUID keys. The runs alternated on 32 AMD EPYC vCPUs with no other work, and all passed the history check.

```sh
bin/payoutdb bench failover --shards 1 --connections 1024 --crash --warm-up 10 --preload
```

| Figure | 0.6.1 | 3cfd3f3c | Ratio of the medians |
|---|---|---|---|
| Death to paying again, with a gap of 50,000, in ms | 1,219, 1,230, 948 | 1,103, 1,504, 1,398 | 1.15 |
| From the copied gap to the sign-off, in ms | 568, 512, 361 | 474, 681, 657 | 1.28 |
| Preload, in payouts/s | 18,402, 16,428, 16,916 | 14,780, 16,358, 17,254 | 0.97 |
| CPU time of the whole run, in s | 900, 890, 880 | 942, 926, 926 | 1.04 |
| Time for which the vCPUs waited for their host, in s | 32, 73, 26 | 160, 70, 36 | |

The CPU time is 4% higher in every pair. The failover's ranges overlap, and the host was busy, so three pairs do not prove that it is slower. If it is, the time is in the
application of the gap, where every change of a row now passes through the lifecycle's objects. The changes were not timed one by one.
