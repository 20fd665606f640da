# The comparison with PostgreSQL

The goal was twice PostgreSQL's payouts and reads for each CPU second. **No row reaches it.** payoutdb is ahead on single
payouts, level on single reads, and behind on batches and bulk lookups.

## Method

pgbench would have spared PostgreSQL the HTTP, the JSON and the delivery, and could not have been checked. So PostgreSQL
18.6 runs behind a service with payoutdb's API, and one generator and one checker serve both.
[The benchmark's README](../benchmarks/postgres/README.md) lists what is the same and what PostgreSQL is spared.

Commit 5844810, on an otherwise idle VM with 32 AMD EPYC vCPUs, without pinning. The two commands ran alternately, three
times each, and all six checks passed:

```sh
benchmarks/postgres/run postgres --accounts 200000 --duration 6 --warm-up 10,3,9,3
benchmarks/postgres/run payoutdb --accounts 200000 --duration 6 --warm-up 26,4,10,3
```

The runs are short. JIT compilation was still 4 to 14% of payoutdb's time, and up to 7% of PostgreSQL's. It is counted.

## Results

Operations for each CPU second of all server processes, as the median and the range:

| Workload | payoutdb | PostgreSQL with its service | Ratio | The PostgreSQL processes alone |
|---|---|---|---|---|
| Single payouts, 12,000/s | 2,469 (2,378–2,527) | 1,536 (1,369–1,595) | 1.6 | 1,640–1,900 |
| Batches of 100, 12,000/s | 3,970 (3,811–4,012) | 5,940 (4,695–6,010) | 0.67 | 5,050–6,570 |
| Single reads, 30,000/s | 10,781 (10,340–11,457) | 10,384 (9,947–10,424) | 1.04 | 21,400–22,300 |
| Bulk lookups, 100,000 keys/s | 20,168 (18,497–20,625) | 68,136 (65,666–70,665) | 0.30 | 118,000–122,000 |

| p99, ms | payoutdb | PostgreSQL |
|---|---|---|
| Single payout | 79–83 | 31–573 |
| Batch | 72–82 | 18–79 |
| Request to receipt | 155–157 | 147–679 |
| Single read | 9.5–10 | 12–22 |
| Bulk lookup | 379–594 | 7–12 |

payoutdb's acknowledgements include two round trips of 12 ms to another site. PostgreSQL's include none. The cause of the
slow bulk lookups was not isolated; the two followers that answer them used 1.7 to 1.9 cores each.

The lead on single payouts comes from grouping, which an application can add to PostgreSQL. With `--group-ms 3` it
reached 3,113 payouts a CPU second, ahead of payoutdb. That is one run, on a busy machine of the same type.

## Tuning PostgreSQL

| `commit_delay`, µs | CPU µs a single payout | p99, ms | Runs |
|---|---|---|---|
| 0 | 865 | 43 | 1 |
| 1,000 (chosen) | 627–730 | 31–573 | 3 |
| 2,000 | 730 | 684 | 1 |

The first `--group-ms` run failed its check. The service reported a replay as a creation if it shared a transaction with
its original. Such a request now follows that transaction.

## The primary's death

`benchmarks/postgres/run postgres_data_loss --accounts 100000`, three runs on a busy machine:

| Acknowledged payouts | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Absent from the promoted standby, which cannot list them | 50,700 | 51,200 | 50,500 |
| Of those, also without a receipt, so that no trace remains | 0 | 500 | 100 |
| In the standby's outbox although already paid, so that a resumed dispatcher would pay twice | 0 | 200 | 0 |

The dispatcher kept up, so the provider's log has most of the lost payouts. With a backlog, more would have no trace.
`payoutdb bench failover --gap 50000` at the same commit listed and recovered all 50,598 of its gap, and paid none twice.
