# What a client's record shows of epoch IDs and the bank's identity

## Problem

Only the simulation checked [epoch IDs](epoch-ids.md) and the bank's identity. The history check, which judges real processes, never looked into a session token. A router that dropped the ID would have passed it.

## Options

| Rule | Decision |
|---|---|
| One epoch number of a shard has one ID in all issued tokens | Built. A missing ID counts as a second one, because such a token matches every epoch of its number. |
| One shard has one origin | Built. It shows a shard that has started again from nothing under a higher epoch. |
| Every token has the documented format | Built. The checker has its own decoder, and the rules above must not pass because it understood nothing. The verdict also counts the IDs that it saw. |
| Every token has an ID | Rejected. After an upgrade, a read can name an epoch of an earlier release. |
| Positions rise with the epoch numbers, across all tokens | Rejected. A forced failover discards records that tokens have named. |
| No `paid` without a receipt at the bank | It existed. The checker asks the provider directly, so a sandbox's receipt is absent or has another `receipt_id`. The second case had no test. |
| No read shows `paid` or `declined` before the provider's receipt | Built. A payout that a sandbox had settled, and that the bank got later, passed unless a sampled read fell between the two. |
| The bank's account ID | Rejected. No payout shows it, so the checker could only compare the provider with itself. |

The rule on early reads compares a client's clock with the provider's. It allows 500 ms beyond the configured tolerance, which was meant for the servers' clocks.

Each rule has a unit test that plants its violation. A failover of one of two shards on real processes passed, with 5,382 checked reads and the expected three epoch IDs.

## Limits

The tokens are those of the sampled sessions. A run of the load generator has one bank and no rollback of disks, so these rules guard against a wrong token or state in ordinary failovers.
Rollbacks and sandboxes themselves are still tested by the simulation and by scripted tests.
