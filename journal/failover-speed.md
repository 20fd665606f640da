# From death to paying again

The command is `bin/payoutdb bench failover --shards 1 --gap 50000` unless stated. Current figures are in
`docs/performance.md`.

## Roofline

The new primary is in west, 60 ms from its second witness.

| Step | Floor, ms | Why |
|---|---|---|
| Detection | 1,400 | The failure timeout, which must exceed a 1 s pause (`failure-timeout.md`) |
| Take the epoch | 75 | To the coordinators' leader, and its quorum |
| Seal | 60 | One round trip |
| Commit the epoch start | 60 | |
| Commit the recovered bodies | 60 | Their 7 MB can be read meanwhile |
| Commit the result and the sign-off | 60 | |
| Commit a batch, hand it over, and the bank's latency | 130 | |
| **Waiting alone** | **1,845** | |

So 1.15 s remain for CPU work: 23 µs for each payout. Each is touched eight times on one thread: claim, insert, batch,
outcome, ledger entry, body match, body restore and receipt check. Four of those paths run for the first time in that JVM.

## What was tried

On an otherwise idle 32-core machine, the baseline design took 4.8 to 5.3 s (six runs on two shards, 4e3aa3c), of which
2.95 to 3.48 s lay between the seal and the sign-off.

| Change | Standing to active, ms | Active to reconciled, ms | Runs |
|---|---|---|---|
| Mutable rows, parsing and hashing on other threads, reading bodies while the gap is applied, a 160 MiB initial heap (276a3f0) | 1,164 | 878 | 1 |
| The same with C1 only | 1,011 | 895 | 1 |
| The same with the parallel collector on 4 threads (814164e) | 730 | 843 | 1 |

The four changes of the first row were not timed separately. With the parallel collector, the whole failover took 3.39
and 3.48 s, and 3.33 s without site latency: it is bound by CPU, not by round trips. Copying the gap took 130 to 410 ms
of that, so the standby now reads it while the failure timeout runs (`EvidencePrefetch`).

With that, and a fixed 80 MiB young generation (207b1df), the copy takes 6 to 12 ms and the failover 3.17, 3.22 and 3.32 s
(4d37a2b). Those runs alternated with the baseline 888a557, whose three runs gave no figure: they did not end within 75 s.

- **Wrong guess: a new shard stands for a full one.** On separate machines with 1.15 million payouts a shard, the same
  gap took 10.9 s (`separate-machines.md`). The largest item in the profile was the read of each entry's account.
- **Wrong guess: RocksDB, on a new shard.** A gap of 50,000 fits one generation and hardly touches the store. In the profile, the event
  loop's time was spread over hash lookups, Protobuf accessors and first-time linkage of lambdas (7%). The collector took
  nearly half as much again: every row survives, and the serial collector copied it at 40 to 80 ms a pause.
- **Rejected: letting the standby apply the witnesses' bodies while it waits.** That would empty the gap instead of
  reconciling it faster, and would make the standby a synchronous one by another route.
- **Rejected: applying the evidence while it waits.** After a false suspicion the node would hold records without bodies
  that no epoch start covers, and applied state is never rewound.
- **Not built:** appending the result behind the bodies, and the first batch behind the sign-off, without waiting for the
  commit before. Each would save 60 ms. A warm-up of the ledger code at start would cost CPU in all 200 nodes.

## A gap of 500,000

It does not fit in memory, so each payout costs seven RocksDB reads and seven writes, in three passes. At a load average
of 60 it took 48.9 s: 25.6 s to apply the gap and open the ledger, and 20.3 s to restore the bodies. Peak RSS was 581 MiB.
A heap that holds the whole gap was rejected: freezing and collecting 700 MiB would silence the primary for about the
failure timeout. Reading the rows ahead on other threads is the next step.
