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

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Taking a backup

`backup create` copies each shard from one of its followers, through a router, while the cluster runs. It then reads the copy back,
and writes `manifest.json` last. If a follower dies, its shard is copied again. A router serves up to four backups at once, and each needs its own directory. `backup verify` needs no cluster. It checks the manifest's and each
file's SHA-256, reads every row, and exits with 5 if anything is wrong.

| | |
|---|---|
| Credential | One with the role `backup`. No other role can read unmasked account numbers, so an operator's token is refused. |
| Contents | Every payout with its bank details, **not encrypted**, and the hashes of the revoked API tokens. No bank credential, API token or private key. |
| Not included | The topology file and the secrets. Keep them elsewhere. |
| `--max-rate` | MiB read each second in all. The default copies the cluster in about 2 hours, and is at least 10. From 4 to 16 shards are copied at once, depending on the cluster's size. Each reaches about 10, or about 25 from 50 million payouts. See what a backup costs. |
| `--max-staleness` | Seconds that the follower may lag, 60 by default. If no follower qualifies within `--retry-timeout`, 120 s by default, the command exits with 6. The backup's **recovery point**, up to which it is complete, is that long before its start. `backup verify` and `restore` print it. The shards are copied at different instants, which is safe for a restore. |
