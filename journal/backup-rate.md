# A backup's default rate

## Problem

`backup create` read 10 MiB a second, whatever the cluster held. Six years of the target's payouts are about 800 GB of rows, or 22 hours. A higher `--max-rate` did not help much:
the router sends 32 KiB every 3 ms, and the command copies four shards at once.

## Options

These were compared by reasoning, with the [measured costs](restores.md#the-cost-of-a-backup).

| Option | Result |
|---|---|
| No limit | A small cluster's backup would raise the acknowledgements' p99, as pages of 256 KiB at 20 MiB a second did. |
| 10 MiB a second for each shard | 400 MiB a second for 40 empty shards too, and no help for one large shard. |
| More shards at once | A page of 32 KiB costs a router's loop about 1 ms, so 115 MiB a second would take almost four loops. |
| **A rate that takes 2 hours, and pages that grow with the shard** | Chosen. Below 190 million payouts the rate stays at 10 MiB a second, and below 6.5 million a shard's pages stay at 32 KiB. |

The size is estimated as 400 bytes a payout, because the shards' statuses have the count. A new shard, where most payouts have an account of their own, had 523. A page reaches 256 KiB at 52 million payouts, where it costs the loop about 0.3 ms.

## Measured on a large shard

One stream of a cold shard of 84 million payouts wrote 11 MiB a second after compression, for 15 s, while it read accounts and claims. That is an estimated 25 MiB of rows, and not the 80 that the router's delay would allow: a page also waits for the disk and two hops.
A payout with a UUID and its home shard's rows has about 750 bytes, and not 400. So six years would have taken over 4 hours. The estimate is now 750, and up to 16 shards are copied at once. A snapshot also keeps its cursor between pages, instead of seeking in every run.

**Not measured:** a whole backup of a large cluster, and its effect on acknowledgements. Only the computation of the rate has a test.
