# A sending gateway's CPU time and capacity

## Problem

The gateways took about 40 µs of a batched payout, and the goal is 10. They must also send 120,000 payouts a second to a bank that takes 5,000 a request, 60 requests a second, and 200 ms a request.

`benchmarks/gateway` runs one real gateway with 40 model primaries and the simulated provider. **It ran on four cores of a shared machine, at load averages of 37 to 140, once for each version.** Its rates are therefore lower bounds,
and its CPU times too high. The provider shared those cores.

## The profile

µs a sent payout, over a whole run of 30 or 35 s. The profiler undercounted, so its shares are scaled to the process's CPU time. The runs also scanned a fifth and a quarter of their receipts.

| | Before | After |
|---|---|---|
| Decoding replies and pages, with two hashes | 3.9 | 3.9 |
| RocksDB's flushes and compactions | 4.1 | 0.4 |
| Storing and reporting the receipts | 2.9 | 3.6, with the new compression and the batch's digest |
| Encoding requests | 1.4 | 1.5 |
| HTTP | 1.7 | 1.8 |
| Serving scans | 0.6 | 0.1 |
| Garbage collection | 2.4 | 2.2 |
| JIT compilation | 2.6 | 3.5 |
| **The process** | **22.5** | **20.0** |

The later run had the higher load, and fewer payouts to spread its start over. Later windows took 13 µs without a scan, and 13 to 18 with one. An idle host took 15.4 in its last window.
Avoiding two copies of each request and reply showed no gain of its own.

So the goal of 10 µs is missed. On one warm thread, the best of 150 rounds of 10,000 receipts was:

| µs a receipt | Before | After |
|---|---|---|
| Jackson's tokens alone, which is the floor with that library | 0.45 | 0.44 |
| Decoding a receipt | 2.57 | 2.36 |
| Of that, both hashes | 0.63 | 0.48 |
| Decoding and routing an entry of the log, afterward with its fingerprints | 3.38 | 3.37 |
| Encoding a payout | 0.98 | 0.98 |

**A wrong guess.** Most of the 40 µs is not per payout. At 4,000 payouts a second, a gateway that sends nothing took 6.5 µs for its ticks and probes, and 5 for JIT compilation, a minute after its start.
The three gateways' compilers took 23 µs in all. Forty shards share those costs, and a benchmark of one shard does not.

## The receipt store

Each batch had two uncompressed rows, with and without bodies. Forty shards append at forty points, so every compaction rewrote both, and compressed them with LZ4 again.

| Option | Result |
|---|---|
| **One row, compressed once with Zstandard** | Chosen. It costs 0.7 µs, and saves 3.7 in RocksDB. A read without bodies must now parse and encode, but stored digests have made that read rare. |
| RocksDB's blob files | Rejected by reasoning. The background verification reads only tables. |
| Rows in the order of their arrival, with an index | Not built. It saves the compactions' last 0.2 µs, and adds a table. |
| A file for each shard in each level | Not built. About 6,000 files at the full retention. |

The store was under 1 GB in these runs, and compactions cost more as it grows.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| A parser that writes Protobuf bytes straight from the JSON | 1.2 µs a read | It is a second implementation of the rules for an echo, beside the lenient one. |
| Reporting the stored row's bytes to the primary | 1 µs | The row has the bodies, so it would need two parts. |
| Batches and outcomes that name a payout by position instead of its key | 76 bytes of a payout's records | Every node would need the key by position to apply them. |

## Capacity

In virtual time, one gateway sends the 120,000 payouts a second (`GatewayLoadTest`). **On real threads it does not.** On an idle host its rate rose from 76,000 to 98,000 in a run of 30 s, and batches of 31,000 payouts expired and were pulled again.
`max_in_flight_payouts` admits six full requests, so 120,000 a second needs 250 ms a request, of which the bank takes 200. Encoding, decoding and the simulated bank's own work need the rest, or more.

| Attempt, one run each on the shared machine | Result |
|---|---|
| A limit of 64,000 | At most 100,000 a second, with requests of 344 to 778 ms. The run was short of CPU time, so it does not show whether the limit was the only cause. |
| Also three requests in preparation, where `WriteGrants` admits one of that size | At most 96,000. Not kept, because it showed no gain, and a site's loss would leave more payouts uncertain. |

The default stays, because a bank that hangs during a backlog leaves that many payouts uncertain. So the peak needs a second gateway.

A gateway called itself saturated only if no request had recently waited for a permit, and its oldest request was under 250 ms old. With requests of 1,000 or 2,000 payouts and 300 ms, it never did, and a second gateway got nothing.
It is now also saturated while the limit alone delays its next batch, and the bank answers within 0.5 s.
**A wrong guess:** the first test used requests of 5,000, and passed without the change too, probably because six requests leave in a burst. Its mutant showed that.

`bench drain` showed it on a local cluster, scaled down to 1,000 payouts in flight, requests of 100 and 300 ms, which limits one gateway to 3,333 a second. The second round delivered 2,789 before the change, and 3,527 and 4,500 in two runs after it.
In the last run the second gateway stored a third of the receipts. The first rounds, with cold gateways at load averages of over 100, showed no gain. Two gateways were not run at the target's rate.
