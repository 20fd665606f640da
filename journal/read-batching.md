# Batching reads

## Problem

A shard took 2.5 cores for 300 payouts and 5,000 reads a second, and most of that was reads. Every router loop had its own
connection to each node, and spread its reads over two followers. At 40 shards a connection carried about 34 queries a second, so each
query had its own TLS record, four system calls and two wake-ups.

"Busy" below is a VM with 32 vCPUs at a load average of 13 to 75. "Small" is a VM with 8 vCPUs that held a whole cluster and its
generator, and was saturated. Each figure is one window of 4 to 15 s, and repeats differ by about 10%. Profiles are async-profiler's.

The first profile (busy, 1ccdbda6, two shards, four loops, 10,000 reads/s):

| | µs a request | Wake-ups a second | Waiting and waking | Sending to the other | Other large parts |
|---|---|---|---|---|---|
| Router | 133 | 9,841 | 17% | 18% | The reply's `writev` 16%, `recv` 5% |
| A shard's two near followers | 116 | 3,758 | 13% | 23% | RocksDB about 20% |

Code that runs just after a wake-up is several times slower than in a loop. A payout's JSON took about 6 µs, against 1.5 in a
microbenchmark. We presume cold caches, but the VMs have no hardware counters. So the aim became more work for each wake-up.

## Roofline

| Part of a single read | Floor on these VMs, µs | Source |
|---|---|---|
| The request's `recv`, and the reply's `writev`, which on loopback includes the client's TCP input and wake-up | 20 | 47% of a loop's 45 µs |
| HTTP codec, authentication and JSON | 9 | [http-api.md](http-api.md#the-hot-path) |
| One row from the page cache, and its Protobuf message | 6 | A follower under bulk lookups |

That is 35 µs, or 0.18 cores for a shard's reads. Four busy shards on two loops now use about 0.31 cores each in the router, with
the writes, and 0.14 more on the follower that reads than on the others.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Where the loops' reads meet | In the network (`SharedConnections`). A shard's owner loop sends the others' envelopes, and returns replies by request ID. | Handing each query to the owner's `Router`. That would also merge the envelopes, but a read's state would cross threads, which the simulation cannot run. |
| Writes | On the loop's own connection, and through the owner until that is open | Always through the owner: four more handoffs in an acknowledgement, and at 150 messages a second on a connection nothing to merge |
| Fewer wake-ups | A busy loop sleeps to the end of its millisecond (`CoalescingIoHandler`). Handoffs then need no wake-up either. | The earlier `SendTimer`, which spaced the sends, but woke for each request and reply |
| When to batch | While a trial of the other mode shows no loss of request rate (`BatchingControl`) | A rate threshold alone. By calculation, 16 clients that wait for each reply would fall to 3,500 requests a second. |
| Followers | All routers prefer the same one | One for each router. Each reading follower has its own probes, witness rounds and early fetches. The cost is that the second follower's read path is not compiled when it is needed. |
| A key's claim | A table of 4 bytes a key names the payout's shard (`ShardHints`) | Skipping the claim in a cluster of one shard. It would help the comparison with PostgreSQL, and no deployment. |

A hint can be wrong after a forced failover or a hash collision, so only a found payout counts, and an absence goes to the claim. The
mutation `hint-absence` checks that. A hint helps only on the router that wrote or read the key. With four routers, a first read of a
recent payout finds one in a quarter of the cases. The comparison with PostgreSQL has one router, which is the best case.

## What each change gained

CPU seconds in 15 s, on two small VMs, with `bench load --shards 2 --accounts-per-shard 100000 --preload --warm-up 40 --duration 15`:

| Build | Routers | Nodes | p50 of a read with a budget of 1 s or more, ms |
|---|---|---|---|
| 1ccdbda6, four loops | 20.6; 17.9 | 37.8; 29.8 | 7.5; 3.4 |
| All changes, but `router_batch_interval_ms=0` | 21.9; 20.3 | 28.3; 23.4 | 3.0; 1.6 |
| With batching | 18.2; 16.1 | 28.0; 21.9 | 6.9; 5.0 |
| With batching, and one loop | 13.1 | 26.8 | 8.0 |

- **Shared connections without batching cost the router 6 to 13% more,** because a handoff is a wake-up. The nodes' gain in that row
  includes the single follower, the row cache and a longer group commit.
- **Batching** saves 17 to 21% of the router's time and 1 to 6% of the nodes', and adds 3.5 to 4 ms.
- **Fewer loops** gain more than batching: 28% at 10,000 requests a second on one loop instead of four. So the sizing table asks for few loops.
- **Sharing, batching and one follower together** (busy, bb00e1f2, before the row cache) took the router's loops from 1.33 to 0.96 cores,
  and a shard's near followers from 0.58 to 0.32.
- **Shard hints** lowered a looked-up key from 32.2 to 29.2 µs, and the followers' part from 15.5 to 11.6 (small, with `read_cache_enabled=0` as the
  baseline). For single reads the gain was below the noise.
- At 15,000 requests a second on each loop, batching gains nothing (52.3 against 48.7 µs, small), because such a loop rarely sleeps anyway.
- **Aligned timers** (`scheduleTick`) were meant to cut an idle follower's 100 wake-ups a second. A follower that applies 300
  payouts a second still woke 107 times, against 105 to 118 before, while other timers were added. No gain is established.
- **Probes every 20 ms** instead of 10 lowered a primary's received messages from 1,735 to 1,503–1,564 a second (busy, different runs).

Two shards understate the gain of sharing, because their connections were already 20 times busier than at 40.

Clients that wait for each reply lose little. Requests a second of `wrk -t1` for an absent account, four loops, alternately on a small VM. A third
cluster of 1ccdbda6 did not start:

| Connections | 1ccdbda6 | Now |
|---|---|---|
| 1 | 1,809; 1,564 | 1,462; 1,567; 1,492 |
| 16 | 21,792; 18,843 | 21,412; 22,726; 20,672 |
| 128 | 50,493; 48,745 | 50,102; 48,659; 51,131 |
| 1,024 | 41,986; 42,163 | 48,678; 46,586; 46,632 |

## What gained nothing

The two routers of one busy cluster got different options, and 10,000 reads a second each. Cores of the loop in two windows:

| Attempt | Without | With |
|---|---|---|
| Writing all replies at the end of an iteration (`FlushConsolidationHandler`) | 0.49; 0.43 | 0.48; 0.45 |
| The parallel collector, with a young generation of 48 MiB | 0.47; 0.54 | 0.46; 0.46, and 0.02 more in the collector |
| Netty's pooled allocator and no buffer checks; no timings, metrics or WebSockets in Vert.x | 0.66; 0.48 | 0.48; 0.47 |

A fixed young generation of 600 MiB gave 47.5 µs against 54.0 (small), but two other runs without it gave 48.7. None was kept.
I had expected much from HTTP parsing, authentication and tokens. They are 2.6%, 1.1% and 0.7% of the router, and no Java method has more than 1%.
So a second, faster HTTP parser was not built. Nor was io_uring tried: entering the kernel is a twentieth of a `writev`.

## Overload controls

There were limits in the router's queue, its dispatcher, its throttle, the node's queue, the primary's budget and the read-ahead threads.
The dispatcher's 50,000 pending queries could not be reached past the queue's 20,000, and went. Read-ahead now starts only behind a
queue of 3 ms. [Three controls](../docs/reads.md#overload) remain, with the budget as a part of the node's queue. The throttle stays, because it
keeps a lookup's keys together ([read-routing.md](read-routing.md#changes)).

`benchmarks/reads/run` on small VMs, once each. The acknowledgement's p99 in ms:

| Case | No reads | No lag | Stalled | 3 min behind | Resumed | Later |
|---|---|---|---|---|---|---|
| `storm-lookups.protected` | 46 | 55 | 50 | | 63 | 50 |
| `storm-payday.protected` | 47 | 303 | 90 | 73 | 268 | 64 |

No read was refused, and both checks passed. The second run had one unplanned promotion of unknown cause, so its primary may not have been limited
to one core. Its generator was 42 ms late in the phase without lag. `router-overload` was not repeated.

## The limit that remains

The router takes 45 µs or more against a floor of 29, with a flat profile. The rest of a shard's cost follows its commit rate. Four busy shards at the default
load took these cores each, without JIT compilation: 1.38 with a group commit of 3 ms, 1.19 to 1.25 with 10 ms, and 1.03 with 16 ms.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Batching

A router batches once it gets 2,000 requests a second in all, and 750 for each event loop. Every 32 looked-up keys count as one more request. That saves CPU time, and adds a few milliseconds. Each loop wakes once a
millisecond, and its writes and the reads of all loops leave for a shard every 3 ms. `router_batch_interval_ms` scales these
intervals, and 0 turns them off.

Clients that wait for each reply before their next request would lose throughput to that delay. So every 2 s, a busy router switches batching
off or on for 50 ms, and compares the request rates. It batches only while that keeps at least 80% of the unbatched rate.
