# Writes to primaries that are remote, cut off or down

## Problem

A router sent the claim, waited, and then sent the payout, each on the one direct connection to a primary.

- With primaries in the other region, a write crossed twice: 279 ms from east, and 183 ms from west.
- A batch that named an account twice took 269 ms instead of 183. The first payout left when its own claim ended, and the second then waited for that commit.
- While the regions were cut apart, a payout to a client's own region failed if its key hashed to the other: 18 of 40 writes.
- A shard that was down held every batch that touched it for 10 s.
- After a failover, held writes left only when the router had heard that the new primary was active.

The bound is one round trip between the regions and two commits: 70 + 2 × 60 = 190 ms from east, and 70 + 2 × 12 = 94 ms from west.

## Who makes the second step

Only the last option was built. The others were rejected by reasoning.

| Option | For | Against |
|---|---|---|
| A router in the other region | No new logic for the write | Routers accept no connections, so no existing topology file would get it. The third site has no router. A relay that retries has state, and its "not committed" is false if a duplicate of the request arrives later. |
| A gateway there | It is connected to every node | One event loop would handle four messages for each of 12,000 payouts a second, beside the delivery. |
| The key's primary passes the payout on | One hop less | Any node could write payouts on any shard. |
| **The account's primary claims the key** | It scales with the shards. The router keeps all retries, and the message keeps its request ID and epoch, so the rules for outcomes stay. | Primaries connect to each other, and a batch makes a claim message for each pair of shards. |

A delegated claim has one attempt. Every failure, a conflict included, is answered with the existing `STALE_CLAIM`, after which the router claims
the key itself. If key and account are on one shard, both records share a commit. Local writes do not use that shortcut, because it helps 1
payout in 40, and would flatter benchmarks of one shard.

Four rules were needed. The first three have mutations that `WriteRouteTest` catches. The last has no test of its own.

| Rule | Without it |
|---|---|
| The write names the epoch of its claim | The client is told of a conflict, a forced failover loses the rival's claim, and a late copy of the write commits. |
| After a failed claim, the account's later writes in that message fail too | They overtake it. |
| A key that a batch repeats is not delegated | Its second item can win the claim. |
| A conflict from an epoch before the delegated one is answered with `shard_unavailable` and an unknown outcome | The same as the first, when the write was sent to a forced candidate. |

## Results

`tools/simulate experiment remote-writes`, 8 shards, 2,400 single payouts a second, virtual time. Milliseconds, median / p99, worst of three seeds:

| Client, primaries | The router claims | Delegated | Bound |
|---|---|---|---|
| East, west | 274 / 287 | 203 / 217 | 190 |
| West, east | 178 / 198 | 107 / 124 | 94 |

On real processes (`bench routing --shards 4 --reads-per-shard 0`), the first row was 391 / 541 without and 217 / 279 with delegation. Those are
single runs on 32 vCPUs at load averages of 104 and 73, where local writes took 82 and 66 ms instead of 34, so they overstate the gain. A third run
at a load of 141 gave 245 ms with delegation. The second row was 197 / 533 without and 127 / 156 with it, at loads of 76 and 62 and with C1 only.
Six alternating runs on a separate machine gave nothing, because each exceeded its timeout of 60 s.
On an idle machine at commit 8c62386, one run each gave 205.8 / 216.1 and 111.1 / 124.4, with 2.0 and 1.0 s of vCPU wait. Local writes took 42.8 ms.

For a repeated account, the first payout now waits up to 500 ms for the account's other claims, and all leave in one message. The reply waits for the slowest item
anyway. The alternative was to send each at once with the key of its predecessor, which needs a new rule on the primary.

## The relay

A relay wraps one message, and a gateway forwards it without state. To the protocol it is one more network path, which may lose, delay or
duplicate, so no outcome rule changed. The path is part of the peer's name, and replies and pushed statuses return along it.

Witnesses would be better placed, because a primary that commits reaches two by definition. But a relay can forge what it carries. A gateway already holds
the bank credential, while a witness could not create a payout before. A gateway does gain the operators' requests, except a failover. Reads are not
relayed: during a cut, up to half of 200,000 a second would pass through one event loop.

`bench routing --scenario regions_cut --shards 4 --remote-fraction 0.5 --reads-per-shard 0`, one run at a load average of 70: no write failed or
was repeated. The slowest took 1,221 ms, and the median was 178 ms both before and during the cut, because the path through central is 2 ms longer.

## Held writes

A candidate publishes its epoch, and routers send it their held writes at once. It queues them until its epoch has started. By reasoning, that takes one
round trip between the router and the new primary out of a failover, which is 70 ms across the regions. It was not timed by itself. A candidate that fails
delays writes to a healthy primary by at most 1 s. The cost is that those writes have an unknown outcome if the shard then stays down.

## Refusing at once

A router counts its own ticks of an outage, so that its own pause refuses nothing. With one of four shards down (`--scenario shard_down
--payouts-per-shard 100`, one run at a load average of 99), the other payouts had a p99 of 5.6 s in the first 7 s, and 157 ms afterwards.

The refusal rests on a status that can be 200 ms old, so a write just after a recovery can be refused. Over a dozen scripted tests met that: they wrote
as soon as the fault was repaired, and had relied on the hold. Their client now repeats such a refusal for the same 10 s. Confirming each refusal with
a new status query would remove the window, but delay the batch's other items by that query's timeout.

Lists across shards still fail by default. A 200 with a list of missing shards would be read as complete by programs written for 0.3.0. The
commands and the console ask for partial lists, and say what is missing.

## Name resolution

Replication connections to a new primary are opened after the failover, so they needed the name server at the worst moment. The JVM's
`networkaddress.cache.stale.ttl` would keep old answers, but hides the failure, and knows only names that were already dialed. `HostResolver` looks up every
peer in advance, and reports failures. Coordinators use the JVM's property too, because ZooKeeper looks up its peers itself; that part is untested.

## A starved primary

On two shared cores, `LargePayoutIT` failed in three of three runs on `9a42f04`, with up to 7,220 of 40,000 payouts unacknowledged. It passed twice on `1ccdbda`, and once with relays
disabled, at a lower load. We suspect that `WriteChannel` resends every batch in flight whenever a slow primary's path changes between direct and relayed.
That was [confirmed and fixed later](bugs/resends-starve-a-slow-primary.md).

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Batches

A batch is not atomic, and its reply waits for all its items. Items do not wait for each other, except to keep two orders:

- The payouts of one account are committed in the order of the batch. They are sent together once their claims have ended, or after 500 ms.
- If a key is repeated, its first item claims it.

### Replacements

The account's primary checks `replaces` before the key is claimed, which takes one more round trip. So a rejected replacement can be corrected to
another account under the same key. The key does stay claimed if the batch also has it for another account, or if the original stops being replaceable after that check.

### A slow primary

Each event loop of a router keeps about 2 MiB of a shard's payouts in flight, or 4 MiB for requests of up to 100 payouts. The rest wait in the router.
Each MiB in flight postpones a resend by 2 s, also one through a relay. A new primary gets the writes at once.

When the primary cannot keep up, the writes that can still be answered within `write_timeout_ms` go first. Those that time out unsent get `not_committed`.

### A primary in another region

If the primaries of both shards are in one site and the router is in another, the router sends the payout at once, and the account's primary claims the key. The
write then needs one round trip from the router instead of two. If that **delegated claim** fails or takes over 800 ms, the router claims the key itself.

### A primary that the router cannot reach

When a primary has not answered for 500 ms, the router also asks it through every gateway, and uses the first that answers as a **relay**.
It returns to the direct path as soon as that answers. `status` shows `primary_relayed` meanwhile.

So while the two regions are cut apart, each still writes to all shards, through the third site's gateway.

| Request | Through a relay |
|---|---|
| Claims, payouts, reissues, pay runs, files, listings, cancellations and pauses of the outbox | They work as usual. |
| An operator's other actions on the primary, such as a sign-off or a resolution | They are refused with `shard_unavailable`, because a gateway could delay or repeat them. Send them to a router that reaches the primary. |
| Reads, backups and `failover` requests | They are not relayed, except for the read that finds the payout of an action. A read needs a reachable node that satisfies its token and its budget. |

### A shard without a primary

| The shard has taken no writes, and no candidate has applied a record, for | A write that needs it |
|---|---|
| Under 5 s, as in a failover or a switchover | Is held, and does not fail. The router sends it to the candidate, which commits it as soon as its epoch starts. So a recovery with a large gap holds it for up to `write_timeout_ms`. |
| 5 s or more, or twice `failure_timeout_ms` if that is longer | Is refused at once with `shard_unavailable`, and so are the held ones. The batch's other items are not delayed. |

The same holds for a primary that cannot commit, for example without two witnesses. The refusal's `detail` names the shard and the
cause. An overloaded primary's writes are held until `write_timeout_ms`. A router notices within about half a second that a shard takes writes again.

An operator's action waits up to 5 s for the next primary. If a primary is lost while it commits an action, the outcome is `unknown`.

A shard that is down affects the payouts of its accounts, and those whose keys hash to it: about 5% of all payouts with 40 shards. The home shard also affects every payout of a pay run, because it admits each first. A payout of an employer other than `default` needs four shards.
