# Read routing

When replicas lag, every read wants a primary. Refusing them all fails the users, and serving them all delays payouts.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who decides that an answer is fresh enough | The node, in the task that reads the row | The router, whose view is always old |
| Noticing a dead replica | The node acknowledges each message at once, and the router hedges after 20 ms plus two round trips | One timeout, which must exceed the longest deliberate wait |
| The primary's limit | A token bucket of loop time, in slices of 0.5 to 1 ms | A count of reads, whose cost varies a hundredfold |
| Shedding | The router forwards at most 1.25 times what the primary lately accepted | Shedding only at the primary, which still pays TLS and parsing |
| Merging tokens | One entry for each epoch, until a node has checked them | The greater (epoch, position), which hides a lost write |
| A failed write that was ever sent | `unknown` | `not_committed` after NOT_PRIMARY, which a duplicated message can make false |

The rejected options were reasoned about, not built.

## Measurements

All are from a 32-vCPU guest that was shared with other work, at the load average given. Above about 30, latencies mostly
measure the scheduler. Each figure is one window of 8 to 22 s, and not a median of repeats. Settings were switched in the
running cluster, and "plain" means without the change stream and the cache. Latencies are p50/p99 in ms. Shares at
750,000 accounts are in [changed-key-stream.md](changed-key-stream.md).

```sh
bin/payoutdb cluster up --dir D --shards 1 --router-loops 3 --pin node-0-0=29
bin/payoutdb bench load --dir D --accounts-per-shard 200000 --preload --duration 218 --stall-at 20 --stall-for 180
```

The pinned core was not reserved, so other processes ran on it too.

| 300 payouts/s, payday mix | Load | Reads/s answered | By the primary | Budget >= 1 s | Acknowledgement |
|---|---|---|---|---|---|
| No reads | 39 | | | | 37/52 |
| No lag | 63 | 5,011 of 5,014 | 0% | 19/647 | 75/709 |
| 180 s behind | 36 | 4,985 of 4,986 | 54% | 3.8/44 | 43/97 |
| First 5 s after the stall | 36 | 4,974 of 4,973 | 18% | 24/434 | 74/209 |
| Afterwards, no lag | 35 | 4,957 of 4,958 | 0% | 5.3/26 | 52/99 |
| No lag, 25,000 reads/s | 35 | 25,022 of 25,016 | 0% | 2.2/39 | 38/100 |
| 36 s behind, 25,000 reads/s | 30 | 25,113 of 25,098 | 32% | 3.7/38 | 42/91 |
| 20 s behind, no reads, 6,000 replays/s | 33 | | | | 45/102 |

No read was refused in these windows, and the checker found no wrong answer. Routing was normal 3 s after replication
resumed (6 and 10 s on two shards at load 110 to 160). The acknowledgement's p99 is 1.9 times that without reads, with or
without lag, so the primary's reads are not the cause. Whether the probes' witness rounds or the shared machine are, is open.

At 25,000 reads/s the router used 2.2 cores and the replicas 1.4: about 145 microseconds a read, writes included. The
router's profile is mostly socket calls and HTTP, and the replica's is RocksDB's `get`. At these rates a message carries
about one query, so batching has little to share.

## Overload

The stream and the cache absorbed 25,000 reads/s, so the limit was tested without them, with
`--reads-per-shard 25000 --retry-at-once --connections 8192 --budgets-ms 0,100,1000,5000`.

| Plain fallback | Load | Reads/s answered | Retries/s | Acknowledgement |
|---|---|---|---|---|
| Share 30%, instant refusals | 40, 45 | 6,652; 6,703 | 20,450; 40,723 | 424/1,147; 291/647 |
| No limit, same run | 42, 42 | 27,669; 28,118 | 0 | 207/533; 91/627 |
| Share 50%, delayed refusals | 79, 85 | 17,844; 25,468 | 366; 0 | 473/1,286; 204/602 |
| No limit, same run | 80 | 28,296 | 0 | 360/1,114 |

The first limit was worse than none. It refused reads that the primary could have served, and the instant retries
saturated the router, behind which the writes queued. So overload refusals now wait 200 to 500 ms, and the share is 50%.
The two changes were not measured separately. The second run had 50,000 accounts and twice the machine load, and shows only
that the collapse is gone. **No run shows that the limit protects payouts**, because one core serves these 25,000 reads/s.
`ReadOverloadTest` shows it holding its share on a virtual clock. A real test needs reserved cores and a higher rate.

The payout rate matched the offered rate in every window. The primary's resident memory stayed at 527 to 531 MiB, and the
router's live heap was about 85 MiB after an overload.

## A primary's death under reads

`bin/payoutdb bench failover --shards 1 --warm-up 15`, with a gap of 50,000 and a load average of about 60. Without reads,
the ledger was reconciled 3.9 s after the death. With 5,000 reads/s it took 4.3 s by the logs, but that run has no verdict:
the load generator never finished draining, also in a second run and in one overload run. The router then held no open
request, and the generator no operation, so the generator loses a callback.

## Defects found on the way

- The prover counted open `confirmEpoch` calls, but an overloaded commit log drops them. The count only grew, and at its
  limit stopped all proofs. It now counts probes since the last confirmation.
- A follower that was catching up gave reads 0.5 ms between much longer apply slices. Reads now get as long as the other
  work just took, up to 20 ms. The runs before and after were too noisy to show the gain.
