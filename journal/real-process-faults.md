# Faults on real processes

**Problem.** The simulation does not run the sockets, TLS, RocksDB, ZooKeeper or the HTTP layer, and its checks share
their author's reading of the protocol. `payoutdb chaos` and its checker were written from the promises and the OpenAPI
file, without reading `core`, `storage` or `server`. `docs/benchmarks.md` states the rules.

## The first eight runs

Each is `bin/payoutdb chaos --seed SEED OPTIONS` on two shards. Up to three ran at once on 32 cores that other builds
shared, at load averages of 20 to 210. No run was repeated or left out.

| Seed | Commit | Options | Failovers | Acknowledged | Only `not_committed` | Checked answers | Result |
|---|---|---|---|---|---|---|---|
| 101 | 888a557 | `--failovers 20 --max-duration 300` | 23 | 47,368 | 0 | 113,426 | passed |
| 102 | 70f87b8 | `--failovers 70 --max-duration 600` | 71 | 165,571 | 0 | 547,730 | passed |
| 103 | 70f87b8 | `--failovers 70 --max-duration 600 --sign-off manual` | 68 | 158,241 | 0 | 590,400 | passed |
| 104 | 7ded825 | `--failovers 50 --max-duration 480 --faults old_disk_and_kill_primary,long_outage,destroy_site_and_resubmit` | 35 | 130,751 | 1,416 | 520,667 | passed |
| 105 | 7ded825 | `--failovers 50 --max-duration 480 --sign-off manual --faults overlapping_faults` | 36 | 117,710 | 16 | 458,967 | passed |
| 106 | f8f4991 | `--failovers 80 --max-duration 600 --jvm-options '*=-XX:TieredStopAtLevel=1'` | 82 | 172,149 | 0 | 554,662 | passed |
| 107 | 97c4c03 | `--failovers 25 --max-duration 200 --faults destroy_site_without_gateways,destroy_site,lose_gateway_and_primary --jvm-options '*=-XX:TieredStopAtLevel=1'` | 25 | 53,979 | 0 | 144,031 | passed |
| 108 | 97c4c03 | `--failovers 30 --max-duration 200 --sign-off manual --witness-layout one_region --faults destroy_primary,pause_primary,chained_failover,lose_witness_and_primary --jvm-options '*=-XX:TieredStopAtLevel=1'` | 31 | 64,452 | 0 | 192,205 | passed |

In all: 371 failovers, 910,221 acknowledged payouts and 3,122,088 checked answers, with no violation, stall or
crashed process. `ChaosIT` (seed 1, 8 failovers, 98 s) also passed on 97c4c03. The list of faults grew after seed 103,
so a seed gives the same sequence only on its own commit.

| Fault | Injected | Failovers | Switchovers and restarts | Gap entries | Unresolved | Uncertain |
|---|---|---|---|---|---|---|
| `kill_primary` | 10 | 16 | 0 | 10,835 | 0 | 0 |
| `destroy_primary` | 18 | 26 | 0 | 21,984 | 0 | 0 |
| `restart_primary` | 7 | 11 | 0 | 6,284 | 0 | 0 |
| `isolate_primary` | 7 | 10 | 0 | 8,163 | 0 | 0 |
| `isolate_primary_one_way` | 7 | 10 | 0 | 6,844 | 0 | 0 |
| `kill_primary_and_standby` | 4 | 7 | 0 | 3,609 | 0 | 0 |
| `chained_failover` | 17 | 54 | 0 | 38,205 | 0 | 0 |
| `lose_coordinator_and_primary` | 4 | 7 | 0 | 6,294 | 0 | 0 |
| `isolate_site` | 7 | 12 | 0 | 9,265 | 0 | 0 |
| `pause_gateway_and_kill_primary` | 4 | 7 | 0 | 4,601 | 0 | 0 |
| `provider_faults_and_kill_primary` | 7 | 9 | 0 | 8,369 | 0 | 1,151 |
| `short_pause` | 8 | 0 | 0 | 0 | 0 | 0 |
| `lose_follower` | 5 | 0 | 0 | 0 | 0 | 0 |
| `pause_primary` | 14 | 23 | 0 | 20,990 | 0 | 0 |
| `resume_primary_during_failover` | 6 | 11 | 0 | 8,197 | 0 | 0 |
| `operator_failover` | 3 | 3 | 0 | 6,536 | 0 | 0 |
| `switchover` | 3 | 0 | 5 | 0 | 0 | 0 |
| `lose_witness_and_primary` | 9 | 15 | 0 | 18,401 | 0 | 0 |
| `terminate_gateway_and_kill_primary` | 3 | 3 | 0 | 2,510 | 0 | 0 |
| `lose_gateway_and_primary` | 12 | 18 | 0 | 21,314 | 0 | 1,713 |
| `pause_site` | 3 | 6 | 0 | 1,469 | 0 | 0 |
| `kill_site` | 3 | 4 | 0 | 3,065 | 0 | 0 |
| `destroy_site` | 12 | 21 | 0 | 14,377 | 4,316 | 0 |
| `kill_all_sites` | 3 | 0 | 6 | 0 | 0 | 1,402 |
| `partition_regions` | 3 | 0 | 0 | 0 | 0 | 0 |
| `stall_replication` | 3 | 0 | 0 | 0 | 0 | 0 |
| `kill_router` | 3 | 0 | 0 | 0 | 0 | 0 |
| `old_disk_and_kill_primary` | 9 | 29 | 0 | 29,887 | 0 | 0 |
| `long_outage` | 2 | 2 | 0 | 11 | 0 | 0 |
| `destroy_site_and_resubmit` | 6 | 18 | 0 | 20,845 | 0 | 0 |
| `overlapping_faults` | 23 | 44 | 0 | 13,692 | 0 | 0 |
| `destroy_site_without_gateways` | 3 | 5 | 0 | 2,773 | 447 | 0 |
| **total** | 228 | 371 | 11 | 288,520 | 4,763 | 4,266 |

The last two columns are counted at the end of a run. None of those payouts has a receipt.

## After the changes to pulling, detection and reconciliation

The same command on two shards. Seeds 201 to 203 ran together, at load averages of 56 to 116 on 22 cores, and ended at their
time limit. Seed 204 was added to pass 200 failovers, and ran at 33 to 84. No run was repeated or left out.
`docs/faults.md` has their table of faults.

| Seed | Commit | Options | Failovers | Acknowledged | Only `not_committed` | Checked answers | Result |
|---|---|---|---|---|---|---|---|
| 201 | c8c7d4c | `--failovers 80 --max-duration 660` | 51 | 171,120 | 0 | 623,337 | passed |
| 202 | c8c7d4c | `--failovers 80 --max-duration 660 --sign-off manual --jvm-options '*=-XX:TieredStopAtLevel=1'` | 62 | 175,395 | 0 | 624,303 | passed |
| 203 | c8c7d4c | `--failovers 80 --max-duration 660 --jvm-options '*=-XX:TieredStopAtLevel=1'` | 72 | 182,918 | 552 | 614,133 | passed |
| 204 | 1537d17 | `--failovers 50 --max-duration 540 --jvm-options '*=-XX:TieredStopAtLevel=1'` | 50 | 123,657 | 334 | 411,275 | passed |

## A checker that had been weakened

A resumed benchmark kept its earlier observations, so a full history recorded no further read and still reported P3 as kept.
Commit `2be8c4b` discarded them, which also dropped every check of a read against an earlier run. A resumed history now keeps
the newest observation of each payout and account, outside the limit. A full history counts what it drops, and the report warns.

## What the first runs did not test

- Seeds 101 to 103 had no payout whose every attempt was `not_committed`, because routers hold writes through a
  failover. That rule could not have failed. `long_outage` keeps a shard down for 15 s, and produced 1,416.
- With automatic sign-off, the time from promotion to sign-off is often near the 500 ms allowed for requests in flight,
  so the rule for old-epoch arrivals has little to judge. `--sign-off manual` holds each ledger for 1.5 s.
- They restored no old disk, and never overlapped unrelated faults. Seeds 104 and 105 added both.
- Until b2adebd, a run did not wait for a wiped coordinator to rejoin before the next fault, so it could have left the
  documented assumptions.

## Limits

- A killed process keeps its page cache, so a missing fsync passes here.
- Uncertain payouts must overlap a gateway or provider fault, but their number is not bounded. Six gateway losses in
  seed 107, each right after a burst of up to 3,000 payouts, left 1,713.
- The checker's ability to fail is shown by planted violations in `HistoryCheckerTest`, and on real processes only by
  checking one of two generators' histories as exclusive. No safety rule was removed from the server for these runs.
- Forced failover, corrupt or full disks, and a rebuilt coordinator quorum are not among the faults. `FailoverIT` and
  `ReplacementIT` cover the first and the last.
- An extra failover is a finding only during a fault that must cause none. CPU starvation did cause extra ones: one in
  seed 101 during `pause_gateway_and_kill_primary`, and those in `baseline.md`.

## After the last fixes

`chaos --seed 301 --failovers 40` on `9c4a2a0` injected 30 faults, with 41 failovers and 39,393 gap entries. P1 to P4 held for
106,004 payouts. At its end 354 entries were unresolved and 1,953 payouts uncertain.

`chaos --seed 301 --failovers 60` on `c78088c`, with the code of release 0.3.0, injected 42 faults, with 60 failovers and 60,282 gap entries.
P1 to P4 held for 168,027 payouts. At its end 710 entries were unresolved, all after a destroyed site, and 1,480 payouts uncertain, all after a
fault of a gateway or the provider. Four of those entries followed `destroy_site_and_resubmit`. That site died 2 ms into the injection, which
resubmits only its own payouts, so they were probably older.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Fault tests

The promises are tested in these ways. **A result in this table is from release 0.3.0 or earlier,** unless its row
says otherwise.

| Test | Command | Extent |
|---|---|---|
| Simulation of the production code | `tools/simulate --count 100000` | Release 0.4.0, at commit 61a01b3: **3 failures** in about 99,000 new seeds, all fixed since. None paid twice or lost a payout. CI runs seeds 0 to 4,999. |
| Removing one safety rule at a time | `tools/check-mutations` | Release 0.4.0, at commit ed8693b: 150 of 152 removals were caught. One run did not finish, and one test has since been repaired. |
| A model's audit of the documented promises, also with power loss | Not in the repository | 0.3.0: no violation in 2.96 million keys and 145 promotions. Development builds of 0.4.0: none of 530,661 wages was paid twice on one machine, and none of 175,283 on 14 machines with power losses. The journal has its findings. |
| Real processes under load | `bin/payoutdb chaos --seed 201 --failovers 80` | The table below |
| Separate machines, with power loss | `bin/payoutdb bench load --url` | 529,000 payouts and 41 ledgers on 3 shards; 85 million and 218 on 40 shards |

The audits and code reviews were done by AI models that had not written the code in question. No person or outside firm has audited payoutdb.

### Real processes

**These runs are of release 0.3.0 or earlier.** The seeds 201 to 204 had 653,090 acknowledged payouts and 2.3 million checked answers. None showed a missing payout,
a second arrival, a read outside its token or budget, or a send by a fenced primary. The
journal has each run's options and commit, and 371 failovers of earlier commits.

| Fault | Injected | Failovers | Switchovers and restarts | Gap entries | Unresolved | Uncertain |
|---|---|---|---|---|---|---|
| `kill_primary` | 11 | 18 | 0 | 18,512 | 0 | 0 |
| `destroy_primary` | 13 | 20 | 0 | 18,450 | 0 | 0 |
| `restart_primary` | 5 | 8 | 0 | 8,576 | 0 | 0 |
| `pause_primary` | 7 | 9 | 0 | 9,000 | 0 | 0 |
| `resume_primary_during_failover` | 6 | 7 | 0 | 5,465 | 0 | 0 |
| `isolate_primary` | 4 | 7 | 0 | 5,335 | 0 | 0 |
| `isolate_primary_one_way` | 6 | 9 | 0 | 7,060 | 0 | 0 |
| `kill_primary_and_standby` | 3 | 3 | 0 | 954 | 0 | 0 |
| `chained_failover` | 9 | 23 | 0 | 8,775 | 0 | 0 |
| `operator_failover` | 2 | 3 | 0 | 3,150 | 0 | 0 |
| `switchover` | 4 | 0 | 6 | 0 | 0 | 0 |
| `lose_witness_and_primary` | 7 | 11 | 0 | 9,693 | 0 | 0 |
| `lose_coordinator_and_primary` | 3 | 5 | 0 | 5,586 | 0 | 0 |
| `terminate_gateway_and_kill_primary` | 3 | 4 | 0 | 3,575 | 0 | 0 |
| `isolate_site` | 6 | 10 | 0 | 8,009 | 0 | 0 |
| `old_disk_and_kill_primary` | 5 | 16 | 0 | 13,732 | 0 | 0 |
| `long_outage` | 2 | 3 | 0 | 49 | 0 | 0 |
| `overlapping_faults` | 15 | 24 | 0 | 9,262 | 0 | 18 |
| `destroy_site_and_resubmit` | 4 | 13 | 0 | 11,976 | 0 | 0 |
| `lose_gateway_and_primary` | 4 | 5 | 0 | 9,775 | 0 | 2 |
| `pause_gateway_and_kill_primary` | 3 | 5 | 0 | 5,500 | 0 | 0 |
| `provider_faults_and_kill_primary` | 6 | 11 | 0 | 6,897 | 0 | 2,318 |
| `pause_site` | 2 | 4 | 0 | 570 | 0 | 0 |
| `kill_site` | 2 | 3 | 0 | 2,821 | 0 | 0 |
| `destroy_site` | 6 | 8 | 0 | 11,303 | 3,391 | 0 |
| `destroy_site_without_gateways` | 3 | 6 | 0 | 1,272 | 132 | 0 |
| `kill_all_sites` | 3 | 0 | 6 | 0 | 0 | 1,295 |
| `short_pause` | 6 | 0 | 0 | 0 | 0 | 0 |
| `partition_regions` | 4 | 0 | 0 | 0 | 0 | 0 |
| `stall_replication` | 2 | 0 | 0 | 0 | 0 | 0 |
| `lose_follower` | 4 | 0 | 0 | 0 | 0 | 0 |
| `kill_router` | 4 | 0 | 0 | 0 | 0 | 0 |
| **total** | 164 | 235 | 12 | 185,297 | 3,523 | 3,633 |

The last two columns are counted at the end of a run. None of those payouts has a receipt. The witnesses of that release worked as in
evidence-only mode, which is why a destroyed site left payouts unresolved.

### Known weaknesses

Guarantees lists the remaining ways to pay twice. These cost time, or an operator's work:

- **A gateway that is short of CPU** takes longer from a grant to its write, so its crash costs more.
- **A provider's crash** leaves the requests in flight `uncertain`: about 70 payouts a crash at 800/s. After a silent loss,
  so are those begun in the next 250 ms, or more if the provider ignores `Expect: 100-continue`.
- **A starved primary can be failed over,** if it sends nothing for the failure timeout. That costs time, and no payout. Where processors
  are shared, raise `failure_timeout_ms`.
- **A silent death within 30 s of a false failover** is detected after two or more failure timeouts.
- **A witness can be full** when half of `witness_capacity_bytes` is live, because its journal is compacted only beyond twice the
  live bytes.
