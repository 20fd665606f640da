# The comparison with PostgreSQL

The goal was twice PostgreSQL's payouts and reads for each CPU second. **No workload reaches it** once PostgreSQL's service
groups single payouts. The first section has release 0.4.0, and the others have 0.3.0.

## Release 0.4.0, in a fair comparison

Two conditions had favoured payoutdb: 200,000 accounts, which fit its cache, and a service that committed each single payout alone. These runs have
750,000 accounts and `--group-ms 3`. [Performance](earlier-performance.md#against-postgresql) has the commands. All six checks passed. The vCPUs waited
135, 219 and 9 s for their host in payoutdb's runs, and 44, 62 and 11 s in PostgreSQL's. So the third pair is the cleanest, and for writes it is our worst.

| µs, in the order of the runs | PostgreSQL | payoutdb | 4 followers | Primary | Routers | Witnesses, gateways and coordinators |
|---|---|---|---|---|---|---|
| Single payout | 369; 328; 271 | 346; 378; 380 | 117–133 | 81–88 | 75–78 | 74–86 |
| Batched payout | 225; 190; 136 | 384; 391; 398 | 177–199 | 99–104 | 20–27 | 74–81 |
| Single read | 115; 114; 106 | 69; 76; 75 | 15–17 | 2 | 45–47 | 8–10 |
| Key of a bulk lookup | 16.7; 13.6; 15.4 | 22.9; 30.0; 22.5 | 11.5–15.8 | 0.5 | 8.5–11.3 | 2 |

The limits that remain:

- **Single reads** would have to cost 57 µs. The followers' part has halved. The router's has not changed, because its two loops rarely sleep at this rate,
  and so gain nothing from [batching](read-batching.md). Nearly half of it is the kernel's, and processes that answer no read add 10 µs.
- **A key** costs a third of what it did. On the follower, 30% is the row's read, and 14% is parsing the row and serializing it again. On the router, 40% is parsing
  it twice more and writing its JSON. Sending the stored bytes and transcoding them to JSON might save 4 µs by these shares, which would not reach PostgreSQL. It was not built,
  because it needs a second JSON writer, and a second path for the ledgers' memberships.
- **Payouts** cost the five nodes alone more than the goal allows in all. A batched payout took 182 to 204 µs in 0.3.0, of which the followers took 77 to 81. That
  rise [did not reproduce](batched-payout-cost.md) with 750,000 accounts in both releases, on an overloaded machine. Followers do the same work for both write workloads, so their higher cost in the second is probably a compaction
  in its 10 s.

## Method

pgbench would have spared PostgreSQL the HTTP, the JSON and the delivery, and could not have been checked. So PostgreSQL
18.6 runs behind a service with payoutdb's API, and one generator and one checker serve both.
[The benchmark's README](../benchmarks/postgres/README.md) lists what is the same and what PostgreSQL is spared.

Commit 1fd65a6, on an otherwise idle VM with 32 AMD EPYC vCPUs, without pinning. The two commands ran alternately, three
times each, and all six checks passed:

```sh
benchmarks/postgres/run postgres --accounts 200000 --duration 16 --warm-up 10,3,9,3
benchmarks/postgres/run payoutdb --accounts 200000 --duration 16 --warm-up 26,4,10,3
```

JIT compilation was still 2 to 9% of payoutdb's time, and up to 3% of PostgreSQL's. It is counted. The service has the
router's JVM options, with its huge pages. PostgreSQL's own buffers have none.

The first comparison measured for 6 s. That was too short: a hot shard compacts about every 24 s, and the four followers
cost 85 µs a single payout in one such run and 172 µs in another. The two write workloads now cover 32 s together, but a
compaction may still fall mostly into one of them.

## Results

Operations for each CPU second of all server processes, in the order of the runs:

| Workload | payoutdb | PostgreSQL with its service | Ratio of each pair | Of the medians | The PostgreSQL processes alone |
|---|---|---|---|---|---|
| Single payouts, 12,000/s | 3,047; 2,942; 3,302 | 1,310; 1,382; 1,612 | 2.33; 2.13; 2.05 | 2.2 | 1,560–1,920 |
| Batches of 100, 12,000/s | 5,266; 4,911; 5,485 | 4,797; 5,098; 6,867 | 1.10; 0.96; 0.80 | 1.03 | 5,220–7,550 |
| Single reads, 30,000/s | 12,537; 10,603; 10,712 | 9,713; 8,875; 8,896 | 1.29; 1.19; 1.20 | 1.20 | 19,200–21,000 |
| Bulk lookups, 100,000 keys/s | 14,761; 15,214; 15,671 | 67,114; 60,283; 73,189 | 0.22; 0.25; 0.21 | 0.23 | 100,000–120,000 |

| p99, ms | payoutdb | PostgreSQL |
|---|---|---|
| Single payout | 55; 63; 52 | 131; 34; 34 |
| Batch | 57; 54; 56 | 70; 36; 19 |
| Request to receipt | 138; 143; 136 | 244; 161; 151 |
| Single read | 9; 29; 18 | 32; 32; 14 |
| Bulk lookup | 356; 322; 297 | 8; 10; 8 |

payoutdb's acknowledgements include two round trips of 12 ms to another site. PostgreSQL's include none.

The lead on single payouts comes from grouping, which an application can add to PostgreSQL. With `--group-ms 3` it
reached 3,113 payouts a CPU second, level with payoutdb. That is one earlier run, on a busy machine of the same type.

### Against the first comparison

That was commit 5844810 with `--duration 6`, on another VM of the same type. Medians:

| Workload | payoutdb | PostgreSQL | Ratio then | Ratio now |
|---|---|---|---|---|
| Single payouts | 2,469 | 1,536 | 1.6 | 2.2 |
| Batches | 3,970 | 5,940 | 0.67 | 1.03 |
| Single reads | 10,781 | 10,384 | 1.04 | 1.20 |
| Bulk lookups | 20,168 | 68,136 | 0.30 | 0.23 |

PostgreSQL's first three figures fell by 10 to 14%, so that much of each gain in the ratio may be the VM or the longer
runs. For single reads it is all of the gain. **Bulk lookups got worse.** The longer runs leave 970,000 instead of 730,000
payouts to look up, and two of the [changes for writes](cpu-per-payout.md#attempts) cost reads: a block cache of half the
size, and more files in level 0. Reading their rows on other threads may cost CPU time too.
With `--duration 6` on one VM, the code before and after those changes reached 17,485 and
18,422 keys, one run each. So the share of each cause is not known.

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
