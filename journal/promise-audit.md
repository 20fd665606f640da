# Promise audit

**Problem.** The history checker and the simulation share their authors' assumptions. This audit listed the promises
from the documents and `--help` alone, and checked them with a separate workload and checker in Python, through the
public API and the provider's log. Models that had not read the implementation wrote the checks. They are not in the
repository.

**Result at `9c4a2a0`.** In four runs with 386,583 acknowledged keys and 48 promotions, no acknowledged payout was lost
outside a forced failover's unknown range, no key or replacement chain arrived twice, and no read broke its token or
budget. Ten runs on the three commits before it, with 1,144,900 keys, had the same result. The audit of 0.2.0 made six
findings, 9 to 14. Two were fixed, three were settled by narrowing a document, and **finding 14 is open**.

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

## Promises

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

At `4d37a2b`, and not repeated since: no secret or full account number in logs, metrics or arguments; private data and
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

## Changes to the checks

No second reader has checked these three yet.

- The order check followed finding 9. It compared requests that began 0.2 s apart, and now compares a request with those
  answered before it began, which is weaker. A new scenario holds requests until they get 503, and then sends the opposite one.
- In withheld runs, an ordinary later ledger may list the damaged receipts as contradictions, because they stay invalid.
- In withheld runs, a replacement with a damaged receipt may be absent from the database, because it is refused while the
  payout that it replaces is not cancelled. Its single arrival is still checked.

The checks behind findings 12 and 13 are unchanged, and still raise their flags. Every flag of finding 12 is a reply about
an epoch that had already been succeeded.

## Not covered

Payroll-day load, more than 3 shards, a forced failover or a destroyed site on separate machines, clock faults, full disks
or witnesses, `provider_request_bound_ms`, late receipts, a lost coordinator quorum, certificate revocation, upgrades, the
SDK, the console, and the exact value of `payouts_at_risk`, of which only a lower bound and the final 0 were checked.
`audit` did not run on separate machines, because it refuses a remote provider without HTTPS.
