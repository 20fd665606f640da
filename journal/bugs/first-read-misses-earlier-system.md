# The first read missed an earlier system's last payments

**Found by** a model, turning the manual's residual risks into tests.

**How it showed.** Another system paid a key just before a new cluster started, or before a change to its bank. The bank showed the receipt 55 s later, and the key was paid again.

**Cause.** The first read of a bank's log counted at once, although the log may lag.

**Fix.** If the log is not empty and the shard has a receipt that no batch explains, only a read that began the [lag bound](../receipt-lag.md) after the term's start counts.
A failover starts that wait again, and `status` shows it.

| Option | Why not |
|---|---|
| Always wait | It was built first, and covers every case. But each first trial with an unused account would pay nothing for 5 minutes, which 0.4.0 did at once. |
| Wait if the log is not empty | A shard that starts late would wait because of the other shards' payouts. |

**Second fix.** A shard that saw none of the other system's receipts did not wait. That needs a system whose first payments are still hidden, or that made too few to reach every shard.
Such a log cannot be told from that of an unused account, so only the operator knows. The first read now always waits, unless `assume_unused_bank` is set. The first fix still applies then.
`cluster up`, which is for trials, sets it. So does the simulation, except in the tests of this wait.

**Cost.** A new cluster's first payment is later by the lag bound, and a change of bank stops payments for as long.

**Tests.** `FirstReadTest`. `paysOnceByDefaultIfAllPaymentsOfAnEarlierSystemAreHidden` shows the second fix.
