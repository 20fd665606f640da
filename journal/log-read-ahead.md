# Reading the bank's log faster than its cursors allow

## Problem

The bank's log has pages of 10,000 receipts, a request takes 200 ms, and only a page names the next cursor. So the first read of new receipts had a roofline of 50,000 a second, and
[reached 26,000 to 32,000](scan-fingerprints.md). The peak is 120,000. A lagging read delays returns, and the end of an outage's hold.

## Options

| Option | Result |
|---|---|
| Larger pages | The bank's limit. |
| Several readers, each from a distant receipt, that follow their own cursors | Rejected by reasoning. It tolerates bad estimates, but must keep whole segments until the first reader arrives: about 70 MB, and older than the 5 s for which a page may be served. |
| The primaries name the starting points | Rejected by reasoning. Each knows only a fortieth of the order, and would have to walk its change index. |
| **Single pages from marks, which overlap** | Chosen |

An [earlier entry](scan-fingerprints.md#overlapping-the-requests) had rejected `after=` for three reasons. Each has an answer:

| Objection | Answer |
|---|---|
| Such a page has no cursor to store | Its entries after the previous page's end are a shorter page at that page's cursor, and its `next_cursor` is a real one. Nothing outside the scanner knows the difference. |
| The scanning gateway may have sent nothing | A sender takes every thousandth receipt's ID as a **mark**. Its probes of the recorders already carry its rate to the other gateways, and now carry its newest marks too. |
| An adapter need not support it | A failure, or 16 useless pages in succession, stops these reads for a minute. |

A read begins 0.8 pages after the previous one, counted in the marks that the last full page had. So other systems' entries and a smaller page size change the stride by themselves. Up to 8 reads are open.

**Marks decide nothing.** A page counts only if it contains the previous page's last 16 entries, equal and in order, and passes its own proof of the bank's identity. One ID would not do, because a bank may repeat it.
The log's last page is never taken from such a read, because only a page that was requested after a scan's read may end that scan.

The overlap costs a quarter more decoding. So a gateway reads ahead only where a page's marks span less than two round trips, which at 200 ms is above about 22,000 receipts a second.

**Found while writing it.** A short page at a cursor could be taken for evidence that entries had moved, by a shard that had already read further at that cursor. Such a page now serves no scan beyond its end.

## Results

`benchmarks/gateway/run` with 120,000 payouts a second, on 8 vCPUs that also held the simulated bank and the model primaries. With this change alone, single windows of 5 s scanned up to 134,000 receipts a second, and the scan caught up with the submissions.
Those stayed at 70,000 to 83,000, and [took further changes](front-end-cpu.md#one-gateway-at-the-peak).

## What remains

- A bank with a lag bound has each receipt read three times. At the peak that needs 36 to 45 pages and 24 submissions a second, and the bank allows 60 requests. The later reads then wait, as before, and a shard that runs one does not follow the log's end meanwhile.
- `audit` still reads one page in each round trip: 10 minutes for 30 million receipts at 200 ms. It would have to take its marks from the database, in the order of the bank's log, before it reads.
- The random runs of the simulation have too few receipts for marks, so they never read ahead. `ReadAheadScanTest` does, with a backlog of 14,000 payouts. Its first version only looked for another system's receipts, and missed a mutant that skips one entry of each continued page. `LogReadAheadTest` has marks out of order, a repeated ID, a failed proof, and adapters without `after=`.
