# Time ranges and rare states

## Problem

Keys never expire, so a shard has about 100 million payouts after five years. `audit` and the exports read all of them. An audit of
30 million took 257 s, so 40 such shards would take about ten hours, to balance one day. A filter for `cancelled` read every row too:
46 s for 100,000 matches among 2 million.

## Finding a time in the log

| Option | Cost | Verdict |
|---|---|---|
| Binary search of the position index | Nothing stored, and no migration | Rejected by reasoning. `created_at` is the primary's wall clock, which goes back after a clock step or a failover. The search would then silently omit payouts from an audit. |
| Force the log's times to increase | One comparison | Rejected by reasoning. One clock that jumps a year ahead would fix every later time there, and stored logs are not monotonic. |
| An index row for each payout | One more write for each payout on five nodes | Rejected: writes are the state's main cost. |
| The earliest and the latest time of each block of 4,096 positions | One row for about 1,700 payouts; by calculation 60,000 rows and 2 MB of heap at 100 million | **Chosen.** It is exact under any clock. A range reads at most one needless block at each end. |

Block summaries do not work for states. With one decline in a thousand payouts, almost every block has one. So cancelled and declined
payouts each have a plain index, which costs nothing for a payout that is paid.

## Finding a time in the bank's log

This search now needs `--assume-ordered-log`, because it [missed receipts that were out of order](bugs/ranged-audit-trusts-log-order.md).

The provider's API can continue after a receipt ID, but cannot seek to a time. Looking up only our own keys would miss the most
important finding, a receipt without a payout. So the audit searches shard 0 for a payout from shortly before the range, checks by the bank's
own clock that its receipt precedes the range, and reads the log from there. If it finds none, it reads from the start, which is slow but right.

A second arrival can be on another day than the first. So a ranged audit also looks up every receipt of each key that it has seen.

Our first search asked for `state=paid`. After a cancelled run of a million rows it read them all, and an audit of 100 payouts took 8.2 s.
The search now takes any payout, and moves to an earlier time if that has no receipt.

## Reading on the primary

A page of 2,000 old payouts is 2,000 reads of the disk, and they ran on the thread that commits. By arithmetic, at 0.3 ms each, an export
of a cold shard would have made its primary look sick. Another thread now reads a page's rows first, one page at a time.

[Performance](earlier-performance.md#pay-runs) has the current times.
