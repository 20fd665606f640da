# Reading the bank's whole log once

**Problem.** Until a shard has [proven the log's order](bank-log-checks.md#the-order), every read after an outage or a pause covers the whole log. In seed 4799 of the simulation, one such read took 17 s, and three shards needed about 75 s
after a forced failover and a resume. We had inferred three rounds for each shard. A trace of each scan's start and end showed three separate causes.

| Cause | Now | Pages for a log of 100, without that change |
|---|---|---|
| A shard chose its gateway by a count of its failed reads, which never fell. After any fault the shards used different gateways for good, and each gateway read every page. | The count returns to 0 at an answer that comes 2 s after the last failure. | 202 to 222 |
| The shards are resumed one after another. The first resume starts every shard's read, and each later one needs a read that begins after it, so it waited for the rest of the first. | A read of the whole log begins again when a later one is requested. At most half of the log is discarded, so that requests cannot starve it. | 224 to 225 |
| The read of a forced failover did not count for the outage before it, so the log was read again before the resume. | Every complete read of the whole log counts, whoever asked for it. | One further read |

The first cause also concerns a healthy cluster with a proven order: after one failed read, up to three gateways spent the bank's rate limit on the same periodic reads.

`WholeLogReadTest` has a case for each, and needs at most 150 pages. Any of these changes shifts the seed's draws, so we replayed it with the first switched on only from the forced failover. It then passed, with about 53 s of its 60.
Two reads remain: the forced failover's, and the resume's.

| Not built | Why |
|---|---|
| Look up the held keys instead | It needs no order, but takes one request for each 1,000 pending payouts, and is a second path for the same rule. |
| Prove the order from a cursor in the middle of a read | The seed's shards had sent everything before their first read ended, so they proved nothing. But almost any receipt follows an early cursor, also in a log of random order. |
| Finish the read, and then repeat only its beginning | An insertion can move an entry from the repeated part into the part that was already read. |
