# The cost of a payout in a pay run

## The problem

A payout in a pay run took 399 µs of the cluster's CPU time, against 181 without a run ([measurements](tenfold-load-results.md)). The four followers took 132 µs of that difference, although they only store the rows that
the primary sends. Each row of a file becomes a claim by key, a claim by destination, and an entry of a page. The first two have random keys, and were still in RocksDB.

## The floor

A row adds two rows to a payout's three, and about 350 bytes to the log's 500. So with the same store, a follower should take about 1.4 times its time for a plain payout. The primary adds three lookups of absent keys, and the comparison.

## Where the claims go

| Option | Result |
|---|---|
| All home rows in the history's runs | Those are final. A weekly worker's destination is rewritten with up to five claims at each pay, so 450 bytes would stay forever each week. |
| Destinations in the resident log | A start reads it whole, and its table is in memory. The employer `default` may have 30 million destinations on one shard. |
| Rewrite a final run when a sample finds it outdated | Each row needs a lookup of about 12 µs, where a sorted merge takes 1. |
| Claims that point into their page | A quarter fewer bytes, but a comparison would parse a page of 25 KB for each earlier claim. |
| **Claims by key in the history, and destinations in runs that are merged again** | Chosen. Both share the tails, the unmerged runs and the index. |

The first merge splits its output. The runs of the expiring table are merged whenever one is no larger than all newer ones, and a merge that includes the oldest drops the deletions. The index needs no change, because a merged run
already stands for a range of numbers. Pages, files and runs stay in RocksDB: they are few, and a refused file's pages must free their space.

What stays forever: 9 bytes of the index for each version of a destination's row, and about 65 for each claim by key of a file that was refused or only tried.

## Overload

With that change, one of two runs at 12,000 rows a second fell to 5,300, with 421,000 refusals in 30 s, and did not recover. It ran beside a fill, on a busy host. Two things combined:

- The home shard handled 250 rows in a turn of its loop, and a row needs two turns. Writes get 1,000 a turn. So the busier the loop, the further admissions fell behind.
- A router sent each admission at once, resent it after 2 s, and after a refusal every 100 ms. Parsing those copies was then a tenth of the loop's time in a profile, and a copy of a running seal makes that seal wait and start again.

A turn now has 1,000 rows, and a router loop has at most about 4,000 rows of large requests and as many of small ones at each home shard. The others wait in the router, as writes do. A request leaves that window after 2 s, because one that
waits for a dead shard or a large file must not stop other employers. So a primary that admits under 2,000 rows a second for each router loop still gets too many. That was seen with a whole cluster on two cores.

## Results

One shard at 12,000 rows a second, with windows of 30 s, and one run each. The machine was filling a large shard on other cores, and its host was busy, so every figure is higher than those above.

| Commit | Workload | The five nodes, µs a payout | All processes |
|---|---|---|---|
| 9edc5b1e | Pay runs | 331 | 479 |
| With the claims in row files, and with other work on applying and sending | Pay runs, with a profiler on two nodes | 273 | 422 |
| The same | Batches without a run | 167 | 291 |

**The gain of the change for overload is not measured.** Two later runs were stopped after 100 s, before their reports, on a host that withheld about a quarter of the CPU time. At 12,000 rows a second on 12 cores, pay runs still had a backlog 18 s after
the load, and batches had none. At 30,000 rows a second for 30 s, the last request ended 42 s after the load. So nothing shows yet that 12,000 rows a second leave room to spare.

## What stands in the way

One profile of the primary and a follower at 12,000 rows a second, before the change for overload, in µs a payout:

| Part | Primary | Follower |
|---|---|---|
| All threads | 101 | 29 |
| Writing and sealing row files, of which home rows are about half | 11 | 11 |
| Matching and comparing rows; their read-ahead | 10; 2 | |
| Compressing the log for four followers; socket writes | 6; 6 | |
| Applying the log | 11 | 7 |
| The JIT compilers; garbage collection | 10; 6 | 4; 2 |

No single item is left. The rest of the difference follows the bytes: every claim is in the log three times, and each copy is compressed, sent, journaled and written twice on every node. A record that carried the page alone, from which each
node derived both claims, would remove two thirds of those bytes from the log. It would need the destination's old row on the apply path, and [frozen rules](pay-files.md#records-carry-rows).

**The benchmark flatters this.** Each of its payouts has a new destination, and all are of the employer `default`. A weekly worker's row has four earlier claims, which are read from a compressed run, compared and logged again.
Another employer's payout also commits a payment claim. Neither was measured.
