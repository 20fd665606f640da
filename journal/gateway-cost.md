# A sending gateway's CPU time and capacity

## Problem

The gateways took about 40 µs of a batched payout, and the goal is 10. They must also send 120,000 payouts a second to a bank that takes 5,000 a request, 60 requests a second, and 200 ms a request.

`benchmarks/gateway` runs one real gateway with 40 model primaries and the simulated provider. **It ran on four cores of a shared machine, at load averages of 37 to 140, once for each version.** Its rates are therefore lower bounds,
and its CPU times too high. The provider shared those cores.

## The profile

µs a sent payout. The rows are the profiler's samples for the whole run, divided by a million. It undercounts, so they show shares, and only roughly add up to the last row, which is measured. Both runs also scanned about a quarter of their receipts.

| | Before | After |
|---|---|---|
| Decoding replies and pages, with two hashes | 3.7 | 3.6 |
| RocksDB's flushes and compactions | 4.0 | 0.3 |
| Storing and reporting the receipts | 2.8 | 3.3, with the new compression and the batch's digest |
| Encoding requests | 1.4 | 1.3 |
| HTTP | 1.7 | 1.6 |
| Serving scans | 0.6 | 0.2 |
| Garbage collection | 2.4 | 2.0 |
| JIT compilation, in runs of 30 s | 2.6 | 3.1 |
| **The process** | **19 to 21** | **17 to 18, and 13 in a window without a scan** |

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

In virtual time, one gateway sends the 120,000 payouts a second (`GatewayLoadTest`). On the shared cores it sent up to 96,000. With `max_in_flight_payouts` at 32,000, it has 267 ms for a request, of which the bank takes 200.

A second gateway added nothing there. A gateway called itself saturated only if no request had recently waited for a permit, and its oldest request was under 250 ms old. With a stated rate, and 200 ms a request, neither holds.
It is now also saturated while that limit alone delays its next batch, and the bank answers within 0.5 s.

Raising the default was rejected, because a hung bank leaves that many payouts uncertain at any load. The sharing raises that number too, but only during a backlog, and within the documented limit for each gateway.
The test covers the gateway's statement. Two real gateways were not measured against such a bank.
