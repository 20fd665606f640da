# Fewer messages and wake-ups between routers and nodes

## Problem

Profiles of the four workloads of the [comparison with PostgreSQL](uuid-baseline.md), at a third to a half of their rates, on the [same shared machine](encoded-payouts.md). Shares of the router's samples, one run each:

| | Single payouts | Batched payouts | Single reads | Lookups |
|---|---|---|---|---|
| Writing the reply to the client's socket | 20% | 4% | 36% | 8% |
| Sending to nodes, with TLS | 8% | 9% | 4% | 8% |
| Waiting, waking and receiving | 13% | 16% | 15% | 15% |
| Parsing the request's JSON | 3% | 7% | | 2% |
| Writing the reply's JSON | 6% | 12% | 6% | 24% |

I had expected hashes, tokens and validation to matter. None of them has 2%. A single request is bound by the kernel: on loopback, the reply's `writev` includes the client's TCP input and its wake-up, and
PostgreSQL's service pays the same. What a router can change is the number of its messages to the nodes, each of which also wakes a node.

A lookup of 100 keys woke a thread up to ten times: for the request, and then four times for each of two round trips, with further replies when a follower's time slice ended.

## Changes

| Change | Why | Gain by itself |
|---|---|---|
| A read of 64 or more queries uses its loop's own connection, unless the router batches | A handoff to the shard's owner and back is two wake-ups. | Waking the other loop was 2.6% of the router's samples, and is gone. |
| A follower's shortest slice is 2 ms instead of 0.5 | 100 rows took longer than one slice, so a lookup had two replies. A primary keeps the short slice. | Not measured alone |
| Shard hints are in buckets of eight | With one slot for a key, I calculate that an eighth of 2.2 million keys had lost their hint. Nearly every lookup then needed the claims' round trip. | A test keeps over 99.9% at a fifth of the capacity. The table no longer grows, so a router takes its 32 MiB at the start. |
| Every 32 queries count as a request in the decision to batch | 1,000 lookups a second were below the threshold of 2,000 requests. | Sending and waiting fell from 25% to 8% of the router's samples, and from 30% to 16% of the followers'. The second run had a higher rate and was saturated, which batches by itself. Two runs of the whole cluster differed by less than the noise: 22.7 µs a key without, and 24.2 with. |
| While a router batches, a shard's writes leave every 3 ms instead of every 1 | The primary holds them for its group commit of 8 ms in any case. | By calculation, a third of the claims' messages at 12,000 single payouts a second, for about 1 ms more latency. No gain showed at 4,000 a second. |
| A long reply's buffer is allocated once | It doubled three times for 100 payouts. | 1.6% to 0.9% of the router's samples |

## The primary's event loop

At 9,000 batched payouts a second, with flat rows and the old store, the loop's samples were:

| The store's reads of absent keys | Applying records | Sockets and TLS | Serving followers | The bank's log | Checking and appending writes | Closing and sending chunks | Replies |
|---|---|---|---|---|---|---|---|
| 21% | 24% | 9% | 6% | 6% | 8% | 3% | 2% |

I had planned to compute the two hashes and the evidence in the router. But all of `appendPayout` is 1.5% of the loop, and the primary would have to trust a hash that it has not checked. That was not built.

With the row files, the loop's largest parts are applying records (28%), sockets and TLS (12%), checking and appending writes (12%), and serving followers (10%, most of it compression). On a machine of its own, whose host was busy in
other runs, one shard acknowledged 26,245 payouts a second when offered 40,000. It refused the rest as `overloaded`, and no follower was promoted. The loop was 81% busy. That is one run, and short of 1.8 times release 0.6.1.

## What remains

On that machine the routers took 26 µs for a batched payout, 75 for a single one, 45 for a single read and 8 for a looked-up key. The windows were 10 s, so these include much JIT compilation, and they are
not comparable with the baseline's. They show no gain for writes or single reads.

## Not built

- **One commit for a claim and its payout, when both are on one shard.** It would halve the messages of the comparison, which has one shard, and save 2.5% of them with 40.
- **A longer `router_batch_interval_ms`.** I estimate that 2 ms would save 5 to 7 µs of a single read, and add 2.5 ms to its latency. An operator can set it.
- **A separate path for a lookup's keys,** without an object and a callback for each. It might save 1 µs a key, and would state the rules of tokens, budgets and hedging twice.
