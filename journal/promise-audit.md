# Promise audit

**Problem.** The history checker and the simulation share their authors' assumptions. This audit listed the promises
from the documents and `--help` alone, and checked them with a separate workload and checker in Python, through the
public API and the provider's log. Models that had not read the implementation wrote the checks. They are not in the
repository.

**Result at `2e6c8bd`, the code of release 0.3.0.** In 18 runs with 2,960,862 acknowledged keys and 145 promotions, no
acknowledged payout was lost outside a forced failover's unknown range, no key or replacement chain arrived twice, and no read
broke its token or budget. Every run passed every check at its first attempt. Of the 20 findings up to that release, none is open.
Finding 18 leaves a documented limit. [Not covered](#not-covered) lists what those passes did not check.

## Second audit of 0.4.0

After failover became a catch-up and the primary role began to move by itself, a model that had not read the implementation listed the promises
again. It extended the [first audit's](#first-audit-of-040) client, mock bank and checker. A **wage** is one worker's amount, under all the keys that replace each other.
The checker has 37 checks, and each detected a violation that was planted in a record.

Seven checks are new: an answer has the requested key's content; a session sees all earlier changes of a shard; an account's count is fresh; a time range
has exactly its payouts; a ledger omits what the new primary had applied; a payout names exactly its ledgers; and `status` is critical while all writes are refused.

### On one machine

Nine scenarios were added to the earlier 20. Each has one or two shards, and a few hundred payouts a second. The first three use the default failure timeout, and all others 3 s.

| Scenario | Faults, and what must hold beside the checks |
|---|---|
| Moves | Crashes, returns, SIGTERM, switchovers and pauses, with about 2,000 single reads a second on each router |
| Degraded primaries | A slow disk, a slow link with a gap, and cuts from the gateways and the witnesses. The role must move. |
| Relays | The regions are cut apart, and the relay is killed and paused. Then a shard and a witness quorum are paused. No `not_committed` write may be stored. |
| One altered receipt | Four gaps: an old batch, a reply in flight, a restarted standby, and restarted gateways. That key alone must block the sign-off. |
| Refusals | Primaries and gateways die while true and false 429 replies await their lookup. |
| File copies | A rebuilt node is promoted, and every key is replayed. `audit` must find a planted duplicate only within its time range. |
| Largest payouts | 8 KiB and about 100 million dollars each, through a crash and a region's loss |
| Full disks, in two scenarios | Those of a primary; a witness, a coordinator and the standby; two gateways; all witnesses; all nodes; and all processes. `status` must name each. |

**Result at `cf64ac38`.** 28 of the 29 scenarios passed, with 550,432 acknowledged keys and 119 promotions. The other failed in its own setup, before its fault.

| Promise | Evidence |
|---|---|
| P1, and exact ledgers | 659,956 acknowledgements; 161 ledgers with 129,359 entries |
| P2, and one payment for each wage | 533,351 keys at the bank, 530,661 wages and 22,315 replacement chains. Only a dropped request was resent, as `provider_request_bound_ms` permits. |
| P3 | 448,143 answers against a session, and 1,204,184 against a staleness budget |
| P4, and pauses | 529,433 creations, 531,923 arrivals and 69,357 paused payouts. Each of the four altered receipts blocked its sign-off. |
| Cancellations hold | 1,789 acknowledged for payouts, and 207 for pay runs |
| The change feed, pay run totals and time ranges | 553,498 final states, 473 runs and 105 exports |
| `status` is true | 693 reports of a dead process, 80 of a write outage, 3,023 payout counts and 2,116 owed totals |

833 unsent payouts became `uncertain`: 810 where the bank dropped or rejected requests, and 23 after SIGKILL of all processes.

**Result at `61a01b3b`,** after two fixes for damaged stores. 14 scenarios were run, with 255,485 wages, and nobody was paid twice. 12 passed, including the one
whose setup had failed. The other two failed with the two open findings below. No later commit was audited.

### On separate machines

Three shards of `4ace345c` ran on 14 machines with default settings, for five minutes at about 750 payouts and 7,000 reads a second. Power losses dropped the
unsynced writes of two primaries' machines, of each site in turn, and three times of all machines but the client's, which also ran one router and the bank. One of those came
during the restart. One primary's disk was limited to 40 operations a second.

No check failed in 181,949 acknowledged keys, 175,283 wages, 1.9 million answers, and 19 promotions with 14,813 ledger entries. No write got a 503 before the first
power loss of all machines. 164 unsent payouts became `uncertain`, as documented: 13 with the third site, and 151 with all machines.

### Findings of the second audit

| Finding | Outcome |
|---|---|
| A declined or cancelled payout near 8 KiB could not be reissued, because the replacement's keys exceeded the limit. | Fixed in `553d5db6` |
| After a restore, a cancelled pay run whose payouts had all reached the bank no longer existed. Cancelling it again got 404, so a later payout of that run would be paid. | **Open,** and documented as a limit of restores. The check is unchanged, and failed again at `61a01b3b`. Fixed in 0.5.0. |
| In one of three upgrade runs, one bulk resolution of 28 uncertain payouts had no effect, within 5 s of an automatic return. The client neither recorded the reply nor retried. | **Open;** the cause is unknown. The payouts stayed `uncertain` and unsent, and `status` said so. The same request succeeded after a restart. A [bug that 0.5.0 fixed](bugs/switchover-drops-operator-actions.md) probably explains it. |

Five checks were corrected after they had failed. A second model found the first four strict, but saw two of them only in their final form. Nobody else has read the fifth.

- The new session check compared the items of one bulk reply with each other. A token covers only earlier replies.
- One scenario destroys east and gives a witness an old disk. The faster failover now copied the gap before that witness was killed, so no history was lost. The witness is now killed first.
- The report of `audit` was parsed without CSV quoting.
- The check of large reissues also counted correct refusals of payouts that already had a replacement.
- The scenario that damages every node found no table file after 12 s on a loaded machine. It now waits for one.

On separate machines, the client failed with an error of its own after the load had ended. The final state was then read from the same cluster, with the saved record
and bank log. The first feed reader's record was checked for 172,474 payouts that had settled by then.

This audit did not cover more than three shards, peak load, speed goals, clock faults, a change to another bank, credentials, the SDK, the console or alerts.
On separate machines it had no restore, partition or full disk. The full disks were tmpfs mounts. No metric shows whether a router batches reads, so that is inferred from the rate.

## First audit of 0.4.0

A model that had not read the implementation wrote a new client, mock bank and checker. The checker counts payments for each worker's
wage as well as arrivals for each key. It detected all 23 kinds of violation that were planted in a record.

**Result at `a4124162`.** In 20 local scenarios with 304,756 acknowledged keys and 60 promotions, no key arrived twice, except for the
one resend of a dropped request that `provider_request_bound_ms` permits. No worker was paid twice. 16 scenarios passed. The four that lose
history failed with the last finding below. After its fix, those four passed unchanged at `6a777ae0`. The other 16 were not repeated there.
The audit was then repeated at `94d0f3f9`: all 20 scenarios passed, none of 275,753 workers was paid twice, and 23 of 23 planted violations were detected.

The scenarios covered a region's loss with a gap and a backlog; chained failovers; gateway and recorder deaths; SIGKILL of the whole
cluster; declared and undeclared restores; a forced failover; wrong topology files; old, foreign, truncated and bit-flipped stores; a
misbehaving bank; evidence-only mode; and an upgrade from 0.3.0 during an incident.

| Promise | Evidence at `a4124162` |
|---|---|
| P1, and exact ledgers | 328,600 acknowledgements; 90 ledgers with 77,898 entries. Lost history was checked after the payrolls were run again. |
| P2, and one payment for each wage | 290,932 keys at the bank, 15,537 replacement chains and 1,482 returns |
| P3 | 31,149 answers against a session, and 331,817 against a staleness budget |
| P4, and pauses | 284,642 creations, 290,932 arrivals and 59,061 paused payouts |
| Cancellations hold | 1,562 acknowledged for payouts, and 149 for pay runs |
| The change feed and pay run totals | 307,508 final states and 319 runs |
| `status` is true | 687 reports of a dead process, 1,520 payout counts and 1,124 owed totals |

Some unsent payouts became `uncertain` and needed an operator, within the documented limits: 782 in the scenario that loses regions while
the bank throttles, and 255 where the bank dropped or rejected requests. Nine faults of a gateway, with or without its recorder, left none.

| Finding | Outcome |
|---|---|
| After a restore or a forced failover, a payout whose replacement was paid could be replaced again. One run paid 107 workers twice. | Fixed, and checked again |
| The restore procedure repeated cancellations before their payouts existed, so the later payrolls paid them. | The procedure is corrected, and was checked again. Nothing enforces its pause. |
| The README promised that a site's loss needs no operator. | Corrected |
| In evidence-only mode, a repeated reissue could not recover an unresolved one if the bank had altered the name. | The manual has a workaround, which was checked. |
| The first payout of a lost chain of three stayed `uncertain` and owed, and could not be cancelled. | Fixed, and checked again. Some withheld payouts still raise `receipt_conflict`; settling that was not checked. |

Some checks were corrected after they failed in the first pass. The feed's cursor survives a restore. A node that exits for a damaged row
is restarted. Altered receipts block a sign-off. A restore may lose an unsent replacement, and may rebuild a sent one into a cancelled
run. Only pending reissues need the workaround. No second reader had confirmed these changes when the audit ended.

This audit did not cover separate machines, the loss of unsynced writes, more than two shards, peak load, speed goals, payouts of the
maximum size, full disks or witnesses, a change to another bank, credentials, the SDK, the console or alerts.

## Audit of 0.3.0

The promises were listed again from the guarantees, the runbook and the changelog. The client, the checker and the older kinds of run
are described under [Method](#method) and [Load, clocks, security and rebuilt witnesses](#load-clocks-security-and-rebuilt-witnesses).
The local runs shared 20 cores, up to five clusters at a time, at load averages of 19 to 79.

| Run | Seeds | Acknowledged keys | Promotions |
|---|---|---|---|
| Payroll day: 4 shards, 4,110 payouts/s and 17,620 answers/s, followers stalled for 125 s, then a primary and east destroyed | 83010 | 765,290 | 4 |
| Mixed, manual and automatic sign-off | 83001, 83003 | 628,425 | 38 |
| Machines, now also with east's five machines destroyed and replaced | 83101 | 214,921 | 28 |
| Forced, with the outbox sending and paused | 83005, 83006 | 45,825 | 4 |
| Withheld | 83007, 83008, 83009 | 171,918 | 12 |
| Wall clocks | 83011 | 109,385 | 8 |
| Security and limits | 83012 | 96,142 | 2 |
| Rebuilt witnesses | 83013 | 180,617 | 20 |
| Lagging replicas | 83014, 83019 | 343,832 | 6 |
| Full witnesses | 83015 | 119,513 | 7 |
| Upgrade | 83016 | 117,649 | 6 |
| Coordinators and stores | 83017 | 131,728 | 9 |
| A lowered send deadline | 83020 | 35,617 | 1 |

Seven rehearsals on `ea7aa64`, with 971,860 keys, 49 promotions and seeds from 82005 to 82018, also raised no flag.

| Promise | Evidence at `2e6c8bd` |
|---|---|
| P1: every acknowledged payout is in exactly one place | 3,079,004 acknowledgements match a stored payout. 184 ledgers match their ranges, counts and totals, with 952,892 entries. |
| P1: no payout that no client sent, or that was `not_committed` | 2,964,336 stored payouts |
| Running the payroll again recovers unresolved entries | 5,764 before the replay, none after |
| P2: at most one arrival for each key | 2,961,714 receipts, each equal to a sent request; 500 replacement chains |
| P3: a session sees its writes and never goes back | 5,222,728 payout and 191,377 account answers |
| P3: a read is within its budget, also a 404 | 5,769,933 payout and 262,717 account answers |
| P4: the old epoch acknowledges nothing new, and nothing is sent before the sign-off | 2,957,880 creations and 145 promotions. 9 payouts arrived up to 2.2 s after one promotion, while the provider held requests for 4 s, which is the documented limit. |
| P5: refusals are explicit, and service returns | 34,940 replies with 503 have `Retry-After`; all 102 scenarios recovered |
| No acknowledgement waits for a follower | None of 10,356 write requests was refused with every follower stalled, nor of 24,892 with replicas stalled |
| A primary's loss leaves every entry recovered, and none uncertain | 38 promotions |
| Idempotency | One creation and one content for each key; 162,215 conflicts |
| A forced failover blocks the sign-off, withholds keys, and reports `token_lost`, also for an export | 225 lost tokens, 2 exports and 56 withheld cases. 2,209 keys were lost in unknown ranges. |
| No pause, resume or declaration undoes a later one; each is recorded | 48,704 pairs, of which 7 overlapped; 40 pauses and resumes and 32 declarations got 503 in a partition; 1,243 acknowledged actions |
| Shard status is current | 37,484 values of `payout_count`, and 8,152 of `payouts_at_risk` |
| Exports and ranges are exact | 1,469 exports, and 1,569 ranges |
| Mutual TLS, roles, revocation and limits | 284 refused peers, 549 replies by role, 73 refused certificates and 131 limits; no secret or account number in 120 MB of output |

| New scenario | Faults | Observed |
|---|---|---|
| Lagging replicas | The primary and the standby destroyed together, five times, with every replica 28,000 to 130,000 positions and up to 3 minutes behind. Once after a switchover, and once after a witness was replaced. | Complete ledgers of 14,896 to 57,519 entries, all `recovered` |
| Full witnesses | `witness_capacity_chunks` and `node_max_lag_positions` of 3,000. A stalled replica. Then four outages of a region until writes were refused, followed in turn by its return; by its declaration as lost and a rebuild; by the primary's loss; and by its return without replication. All but the third ended with the loss of the primaries' region, the last with the witnesses still full. | The replica filled at most 25%, and caused no refusal. Writes resumed each time, and the ledgers were exact. |
| Upgrade | From `3dabdb0`, in the changelog's order. A primary destroyed before it and with only witnesses and gateways still old, and a region after it. | No flag. A pause outlasted the upgrade of the routers. |
| Coordinators | Two killed, and then a primary. Two destroyed, and all three destroyed with a primary paused, each repaired as the runbook says. | None of 4,053 write requests was refused. Nothing failed over until the quorum was back. |
| Stores | Bytes inverted in the journals of a primary and a witness, and in the tables of a stopped standby and a running primary. A witness formatted by mistake, while the other survivor lagged. | Each store was set aside, and no answer was wrong. The formatted witness formed no seal quorum. |
| A destroyed site on machines | East destroyed 6 s after replication was cut | 3,782 entries, reconciled 0.8 s after the promotion |
| A lowered send deadline | From 20 s to 1 s with a gateway isolated, and then the primary destroyed | The promotion waited 21.6 s, against 2.4 s on `3dabdb0`. **That control sent nothing late either,** so the run shows the wait, and not that the fault is gone. |

All 34 kinds of error that were planted in these records were detected. The scenarios' own assertions about stores, coordinators and
resumed writes have no planted error, other than a refused write. This pass only added checks.

| | Finding | Outcome |
|---|---|---|
| 19 | The upgrade order named neither witnesses nor gateways. | Fixed in `249287c`, with the order that was tested. |
| 20 | No page gave the settings' meanings or defaults. The reader was sent to a Java enum. | Fixed in `715ca9a`. |

The rest of this file describes the earlier passes. The audit of 0.2.0, at `9c4a2a0` and the three commits before it, had 1,531,483
keys and the same main result, and made findings 9 to 14. The next pass made findings 15 to 18.

## Method

Two client processes recorded every request and reply, at about 400 new payouts/s: sessions on both routers, budgets
from 0 to 600 s, four concurrent requests for one key across accounts, batches with repeated and conflicting items,
replays, long keys, large metadata, lookups of 70 to 10,000 keys, and cancellations followed by two concurrent
replacements. A third polled both routers' shard status, downloaded exports, paged through ranges of positions, and
signed off ledgers. The provider declined 4% of payouts.

| Kind of run | Setup and faults |
|---|---|
| Mixed | A local cluster on a shared machine, at load averages of 22 to 78. A primary killed, destroyed, paused or isolated; a site killed, destroyed or isolated; chained failovers; a witness and then the primary; gateways killed or paused; a provider that throttles, loses and holds requests, or restarts; a rolling restart; an outbox pause inside a gap; exports across a failover and a router's death; operator requests held by a partition. |
| Machines | 12 virtual machines in three sites, with round trips of 70, 12 and 60 ms, HTTPS, 2 shards and manual sign-off. Silent partitions; a power loss, which drops unsynced writes, of the primaries, of a site, of the whole cluster, and of the cluster with the provider; the primaries' machine destroyed and replaced. |
| Forced | East killed in the one-region layout, the runbook followed, and east restarted with its old disks. |
| Withheld | A forced run behind a proxy that drops chosen submissions and damages chosen receipts. Chains of up to three payouts, whose first is pending, cancelled or absent on the survivors, and whose last is paid in the unknown range. Each is submitted again, before or after its account's release, and across two further failovers. |

| Run | Commit | Seed | Requests | Acknowledged keys | Promotions | Flags |
|---|---|---|---|---|---|---|
| Mixed, manual sign-off | `e2725ac` | 31401 | 119,517 | 203,083 | 23 | Finding 12 |
| Mixed, automatic, 3 shards | `3d5b50c` | 31403 | 79,465 | 196,135 | 15 | Findings 12 and 13 |
| Machines | `3d5b50c` | 27183 | 144,321 | 243,000 | 36 | Finding 12 |
| Forced | `3d5b50c` | 31405 | 16,496 | 17,464 | 2 | None |
| Withheld: chains, invalid amounts | `3d5b50c` | 31407 | 30,232 | 46,567 | 4 | None |
| Withheld: receipts without a key | `3d5b50c` | 31408 | 23,297 | 38,722 | 4 | None |
| Withheld: invalid receipts of replacements | `066b6bf` | 31409 | 26,426 | 42,513 | 4 | None |
| Forced, outbox paused | `066b6bf` | 31406 | 16,646 | 19,664 | 2 | None |
| Mixed, automatic, 3 shards | `066b6bf` | 57703 | 75,102 | 188,928 | 16 | Findings 12 and 13 |
| Machines | `066b6bf` | 16180 | 86,322 | 148,824 | 24 | Findings 12 and 14 |
| **Mixed, manual sign-off** | `9c4a2a0` | 86401 | 114,026 | 199,675 | 22 | Finding 12 |
| **Machines** | `9c4a2a0` | 14142 | 73,496 | 119,828 | 20 | Findings 12 and 14 |
| **Withheld: chains, invalid amounts** | `9c4a2a0` | 86407 | 29,717 | 50,118 | 4 | None |
| **Forced, outbox paused** | `9c4a2a0` | 86406 | 16,313 | 16,962 | 2 | None |

Four rehearsals on `1fd65a6`, with seeds 9101 to 9104, made findings 9 to 11. Promotions include switchovers and restarts.

The checker detected each of 22 errors planted in a record, such as a dropped payout, entry, export row or action, a
duplicate receipt, a stale read, a send before the sign-off, a low `payouts_at_risk`, and a paid withheld payout.

## Promises in 0.2.0

The counts are the sums of the four runs on `9c4a2a0`, unless the row says otherwise.

| Promise | Evidence | Result |
|---|---|---|
| P1: every acknowledged payout is in exactly one place | 408,051 acknowledgements match a stored payout; 56 ledgers with 33,800 entries match their ranges, counts and totals | Kept |
| P1: no payout that no client sent, or that was `not_committed` | 387,052 stored payouts | Kept |
| Running the payroll again recovers unresolved entries | 679 before the replay, none after | Kept |
| P2: at most one arrival for each key | 386,566 receipts, each equal to a sent request; 190 replacement chains with at most one arrival | Kept |
| P3: a session sees its writes and never goes back | 645,392 payout and 33,076 account answers | Kept |
| P3: a read is within its budget, also a 404 | 731,751 payout and 44,176 account answers. 881 lookups of at least 64 keys were served by a follower. | Kept |
| P4: the old epoch acknowledges nothing new, and nothing is sent before sign-off | 386,292 creations and 48 promotions. 65 payouts arrived up to 0.34 s after one promotion, while the provider held requests. | Kept, within the documented limit |
| P5: refusals are explicit | 8,953 replies with 503 have `Retry-After`; all 30 scenarios recovered | Kept |
| Idempotency, conflicts and batch order | One creation and one content for each key; 32,225 conflicts; 14,176 repeated keys in batches | Kept |
| `paid` and `declined` never turn back | 399,901 successive observations | Kept |
| A cancelled payout is replaced once; an old version is refused | 202 replacements, 174 old versions | Kept |
| A primary's loss leaves every entry recovered, and none uncertain | 21 promotions | Kept |
| A forced failover blocks sign-off until the fence, and reports `token_lost` | 89 lost tokens got no answer; 214 current reads of paid keys, none a 404. 1,312 keys were lost in the unknown range. | Kept |
| A forced ledger withholds keys and accounts | 32 cases, in each of which only the last payout arrived; 96 new payouts were uncertain just while their account was withheld. Before `9c4a2a0`, also 24 cases that need `withhold_keys`. | Kept |
| An answered pause, resume or site declaration undoes no later one | 521 pairs; 22,931 payouts waited for a resume. Before `9c4a2a0`, also 82 pauses and resumes and 48 declarations that got 503 during a partition. | Kept, as narrowed by finding 9 |
| An export has its payouts, totals and digest, and survives a failover | 311 exports with 695,719 rows; 2 were cut off and have no digest | Kept |
| Actions and ranges of positions are listed exactly | 314 acknowledged and 174 refused actions; 271 ranges, paged across routers and failovers | Kept, except as finding 13 says |
| Shard status is current | 910 values of `payouts_at_risk` cover the stalled payouts; 58 of 6,621 values of `payout_count` were old | Kept, except as finding 12 says |
| Account numbers are masked | 1,180,838 answers | Kept |

At `4d37a2b`: no secret or full account number in logs, metrics or arguments; private data and
secret directories; and no access to 64 ports or 27 operations without a certificate, token or role.

## Findings

Findings 1 to 8 are from the audit of 0.1.0: seven local runs up to `4d37a2b`, with about 560,000 acknowledged keys.

| | Finding | Outcome |
|---|---|---|
| 1 | `init` accepted a plain `http` bank URL on a remote host. | Fixed. |
| 2, 3 | A later ledger can list payouts outside its range. Empty restart and switchover ledgers sign themselves off under the manual policy. | Intended, and documented. |
| 4 | For 2.4 s after a forced promotion, current reads gave 404 for payouts that the bank had paid. | Fixed in `855dbdb`. |
| 5 | In 2 of 3 provider restarts, a request just after the restart left about 1,000 payouts `uncertain`. | See [provider-connections.md](provider-connections.md). |
| 6, 7 | A write in progress at the kill got a second 201 after a forced promotion. Five flags concerned `token_lost` in batches. | The first was a bug, and is fixed: [forced-failover.md](forced-failover.md). |
| 8 | The README said that a rerun pays every lost payout. `pay` removes spaces around keys. | Documented. |
| 9 | A resume that a partition held between the router and the primary undid a later, acknowledged pause, and 776 payouts were sent. Site declarations did the same. The documents ruled that out once a router had received the request. | Release 0.2.0 narrowed the promise. Fixed since: [delayed-operator-requests.md](delayed-operator-requests.md). |
| 10 | When a primary missed the 1.5 s of a status query, the reply showed it as serving, with old counts. | Fixed in `e2725ac`, and not seen again. |
| 11 | One invalid receipt made `audit` retry for 120 s and fail, or fail with a null pointer's message. | Fixed in `3d5b50c`, and checked again. |
| 12 | A router in an isolated site shows the deposed primary's counts until the partition ends: with `serving` for up to 1.2 s after the promotion, and then with `unavailable`. They were documented as null. | Documented in 0.2.0, and fixed since. |
| 13 | Concurrent equal pauses or resumes all get 200, but not all are recorded: 580 were missing, each concurrent with a recorded one. | Documented in 0.2.0, and fixed since. |
| 14 | East lost its power 4 s after replication was cut, and was silent from 0.4 s later. Detection took 2.8 s, and reconciliation 7.2 to 7.4 s for about 1,100 entries, in both such runs. When east was only isolated, they took 1.4 s and at most 0.8 s. | Fixed: the search for bodies waited for the dead witness. The 2.8 s are the damping after a recent promotion ([failover-speed.md](failover-speed.md#a-silent-source)). |

## Load, clocks, security and rebuilt witnesses

The promises were listed again from the documents, and the same client and checker were extended. All runs were local, on a
shared machine at load averages of 24 to 117. No completed run lost an acknowledged payout, sent a key twice, or broke a
token or a budget. Two runs ended with an unavailable shard, so their records could not be checked.

| Run | Commit | Seed | Acknowledged keys | Promotions | Result |
|---|---|---|---|---|---|
| Payroll day, 4 shards | `3dabdb0` | 70102 | 799,481 | 4 | No flag |
| Clock faults | `3dabdb0` | 70103 | 84,540 | 8 | Finding 12 only |
| Rebuilt witnesses | `3dabdb0` | 70101 | | | **Both shards unavailable,** with 12,238 payouts at risk: the fault of simulation seeds 42103 and 64202, at the first attempt |
| Held operator requests | `6968456` | 70204 | 112,456 | 2 | No flag under the strict checks of findings 9 and 13. Finding 15. |
| Security and limits | `106b44a` | 70412 | 67,342 | 2 | Finding 16 |
| Rebuilt witnesses | `106b44a` | 70313 | | | Two losses of a region recovered. **The third left a shard unavailable:** finding 18. |
| Rebuilt witnesses, in another order | `106b44a` | 70313 | 165,176 | 20 | No flag in five losses of a region, after one check was corrected |
| A region lost during a snapshot load | `6c803d3` | 70513 | 28,185 | 3 | No flag |
| Rebuilt witnesses, in the order that failed | `04a3bb0` | 70313 | 79,830 | 13 | **Finding 18 again.** No other flag. |

| Area | Workload and faults | Evidence |
|---|---|---|
| Payroll day | 4,125 payouts/s in batches of 100 to 1,000, and 17,457 answers/s, with every follower stalled for 125 s. Then a primary was destroyed, and then east. | No write or read was refused during the stall, and the write rate fell by 1.5%. 567,847 ledger entries matched their ranges. 2.6 million answers were checked against a budget, and 1.9 million against a token. The 32 unresolved entries were recovered by a replay. |
| Wall clocks | 935 steps of single processes through libfaketime, from 0.5 s to -20 h and +400 days, during eight kinds of fault, with `provider_request_bound_ms=7000`. Two clocks also left the certificates' validity. Monotonic clocks and the provider kept the true time. | No step caused a failover, a stale answer or a second arrival. Ledgers' timestamps were wrong by the offset. |
| Mutual TLS | Each transport and ZooKeeper port, with no certificate, plaintext, TLS 1.2, and certificates that were foreign, expired, premature, unsigned or of another process, purpose or cluster | 310 refusals. Valid certificates were accepted on the same ports. Every listening port is in the topology. |
| Roles and revocation | Every operation with nine kinds of token on both routers. The certificates of a primary, a gateway, a witness and a router were revoked under load. | 549 replies as documented. A revoked token was refused after 1 s. After 2.5 s, 73 new connections were refused and 19 open ones were closed. |
| Leaks | Logs at debug level, metrics, arguments, commands' output and error replies, also for malformed JSON and CSV around an account number | No token, key or full account number |
| Limits | Fields, bodies, items, headers, the 60 s timeouts, and the connection and memory limits of a 128 MiB router | 131 probes as documented |
| Rebuilt witnesses | With retention of 500 positions and the other region stalled: nodes reloaded from snapshots and promoted, two witnesses emptied or left behind in turn, and the region destroyed. Also its loss while the other region's only running node loads a snapshot. | The runs above. Each scenario asserts that it reached its case. |

Planted violations were detected by each new check of a promise: a leaked token and account number, a changed result for each of
20 kinds of probe, an answer from a revoked node, refused writes and a 61 s old answer during the stall, a lost gap, a failover on
a clock step, a send before the sign-off under clock faults, and a late resume.

| | Finding | Outcome |
|---|---|---|
| 15 | A pause got `version_conflict`, and a resume sent 0.3 s before it took effect, when a partition held both in one router. | No promise was broken. Since `9ec1307` the SDK sends the pause again. Not checked again. |
| 16 | The simulated provider's data directory, which holds full account numbers, had mode 0755. | Fixed in `8e25df9`, and checked at `2e6c8bd`. |
| 17 | No page said that a wall clock must be within the certificates' validity, which begins 24 h before `init`. | Documented. The process refuses to start, and names the cause. |
| 18 | One west node was stopped at position 160,109. The other was stalled at 154,908 and loading a snapshot when east was destroyed. It gave up the snapshot, never stood, and logged no reason. The shard was unavailable for the 90 s until the run ended. | At `04a3bb0` it recurred with 91,322 and 85,152. The stopped node was started after 30 s, stood within 0.3 s, and nothing was lost. The witnesses had probably trimmed past the running node. In two other runs the loader was promoted although it was behind. **Fixed for reachable replicas:** the unchanged scenario passes at `ea7aa64` and `2e6c8bd`. The guarantees now say that witnesses keep nothing for a replica that is unreachable, or that has filled a quarter of them. |

## Changes to the checks

A second model found the three changes of the audit of 0.2.0 weaker than necessary, by planting errors that they missed. All three
were tightened, and that model confirmed it.

- The order check again compares requests that began 0.2 s apart, beside those that had been answered.
- In withheld runs, only the forced ledger and later ones may list contradictions, and only for the damaged receipts and their chains.
- A replacement with a damaged receipt must again be in the database.

The later pass changed these.

- Under clock faults, P4 takes a promotion's time from the first poll that shows it, up to 0.63 s late, and a sign-off's time from its
  request. An arrival from the old epoch in that delay is not seen. One from the new epoch is, as the second model asked.
- The lower bound of `payouts_at_risk` took a stall of one node for a stall of all, and raised 695 false flags. Such a stall now counts
  while that node is the standby. A second model found that sound.
- After finding 18, its scenario was first judged wrong and split, so that the stopped node returned after 8 s. That was withdrawn:
  the scenario again requires a promotion without that node, and then starts it so that the record can be checked.
- Two security runs ended in errors of the probes. The first omitted the transport's preamble, so every port refused it, which only
  the probe with a valid certificate revealed. It also expected an empty lookup to be refused, which the OpenAPI file allows.

## Not covered

The full 40 shards and 200,000 reads/s; a forced failover on separate machines; faults of monotonic clocks; full disks; witnesses
that are full in bytes, or at the default capacity; heap use in a long outage; the loss of the primary and the standby when every replica
is unreachable or beyond a quarter of the witnesses' capacity; corrupt stores of gateways and coordinators; late receipts; the
authorization of single messages between processes; the revocation of ZooKeeper and HTTPS keys; topology changes other than a
revocation and one setting; `credential revoke` with an unreadable file; a downgrade; the SDK; the console; `pay` beyond invalid
files; alerts; and the exact value of `payouts_at_risk`, of which only a lower bound and the final 0 were checked.
`audit` did not run on separate machines, because it refuses a remote provider without HTTPS.
