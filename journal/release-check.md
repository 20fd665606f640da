# The check of the promises of 0.7.0

A model that wrote none of the product did this check. It ran the unchanged programs as separate processes of a local cluster, and used only the commands, the HTTP API and the bank's side.
Its scripts are in Python, share no code with the project's own history check, and are not in this repository. The request checker is that of 0.4.0, [adapted](#changes-to-the-checkers).

**Result.** It paid a wage twice in four ways with the adapter `nacha`, and all four are fixed. On the release's code, `aa3b4929`, no run paid twice, lost an acknowledged payout or answered wrongly.
One gateway [crashed at its start](#finds), for an unknown cause.

## The promises

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged payout is on the new primary or in a ledger, and a ledger is exactly its gap | The brief; P1 | Requests |
| A key reaches the bank at most once | The brief; P2 | Requests, wages, deliveries |
| Every answer, also a 404, a sum or a list, obeys its token and budget | The brief; P3 | Requests |
| An epoch sends nothing before its sign-off, and a commit lies within its epoch | The brief; P4 | Requests |
| A replay returns the original, and `not_committed` is true | [API](../docs/api.md) | Requests |
| The change feed ends at every latest state. Status, exports and the record of actions are exact. A paused shard sends nothing later. | [Guarantees](../docs/guarantees.md) | Requests |
| A worker nets at most one wage, through reruns, other run IDs, other employers, corrections, amendments, returns and reissues | The brief | Wages |
| A worker of a run that is not cancelled is paid or shown as owed, and `fully_paid` is true | [Pay runs](../docs/pay-runs.md) | Wages |
| A cancelled payout is never sent, nor is a cancelled run's later row | Guarantees | Requests, wages |
| A held run waits for its time and its approval | [Holds](../docs/holds.md) | Wages |
| These hold across a restore or a forced failover, if the manual is followed | [Backups](../docs/backups.md) | Wages |
| A replacement waits until the bank has confirmed the failure, and no open ACH entry is replaced | [ACH files](../docs/nacha.md) | ACH cases |
| A payout that is delivered by other means during a pause or an outage is not sent | [The bank](../docs/bank-provider.md) | Deliveries |
| A key with a receipt is never sent, and no return is missed, also while the log is read ahead | Guarantees | Read-ahead |
| An upgrade and its rollback fail no write, hold none for over 1 s, and never wait for the lag bound | [Upgrades](../docs/upgrades.md) | Upgrade |

## The checks

| Check | Load and faults | What decides |
|---|---|---|
| Requests | 13 client sessions and about ten operator and feed sessions, on two shards. Kills, lost disks, pauses, cut and slow links, lag, power cuts, promotions and a faulty bank are drawn at random. | Every request and reply, against the final state and the log of a separate bank. There are about 65 rules. |
| Wages | 12 to 40 concurrent payrolls of four workers and three employers, with clients that stop halfway and racing corrections. The same faults, and then a restore or a forced failover by the manual. | The bank's payments minus its returns, for each worker |
| ACH cases | The script is the bank behind the SFTP server. Each case runs with and without its trigger. | The entries in the delivered files |
| Upgrade | The load of the first check, on one shard. One process at a time: upgrade, rollback, upgrade with a destroyed primary halfway, and a power cut of all processes during the finalization. | The request checker, and a client that times its writes and their arrival at the bank |
| Read-ahead | Bursts of 60,000 payouts, and pages that take 1 s. Receipts appear late, `after` begins at a wrong entry, or a primary dies. | Returns and another system's payments among those pages |
| Deliveries | Pauses, 503s, 429s and lost requests, with a primary's death before or after the delivery | The bank's count of duplicates |

**The checkers can fail.** The request checker detected all 24 violations that were planted in a real record, and the wage checker all 9. The ACH cases failed before the fix.
The read-ahead and delivery checks are plain counts, and nothing was planted in them.

## Results

| Check | Commit | Size | Result |
|---|---|---|---|
| Requests | **`aa3b4929`** | 150 s, 15,852 requests, 21,642 payouts, 12 ledgers | Passed |
| Requests, with small storage limits | `4f0d4b38` | 240 s, 14,764 requests, 43,970 payouts, 12 ledgers | Passed |
| Wages, `nacha`, a restore | **`aa3b4929`** | 598 payouts, 356 paid workers | Passed. A first attempt with the same seed ended in the gateway's crash. |
| Wages, HTTP, a restore | **`aa3b4929`** | 575 payouts, 356 paid workers | Passed |
| Wages, `nacha`, one and two restores | `4f0d4b38`, `f384d79d` | 649 and 1,407 paid workers | Nobody was paid twice. In the second, six rows were unpaid; the two that were traced had an unsubmitted amendment. |
| Wages, HTTP, one and two restores | `f384d79d`, `e0b469ff` | 784 and 1,684 paid workers | Passed |
| Wages, HTTP, a forced failover in which one shard lost 20 s | `e0b469ff` | 989 paid workers | Passed, after the last [change of the checker](#changes-to-the-checkers) |
| ACH cases | **`aa3b4929`** | The four finds, each with and without its trigger | Passed |
| Upgrade | **`aa3b4929`** | 24 restarts, of which 4 rolled back; 55,203 requests | Passed. The slowest write of a restart took 0.49 s. |
| Upgrade | `f384d79d` | 48 restarts, of which 16 rolled back; 131,649 requests | No rule was broken. Two restarts held a write for 1.6 and 1.7 s, while other clusters overloaded the same cores. The others took at most 0.67 s. |
| Read-ahead | `f384d79d` | 240,000 payouts, 374 reads ahead, 2,352 returns, 244 foreign payments | None was missed or sent. |
| Deliveries | `e0b469ff`, `4f0d4b38` | 14 episodes, of which 8 had a payout to deliver; 170 deliveries | No duplicate |

The forced failover, the read-ahead and the deliveries were not repeated on `aa3b4929`.

In both upgrades, the timing client retried on the other router after a connection error, as the SDK does. No restart gave it any other error, and no payout of a restart waited for the lag bound of 45 s.
The primary's death held a write for 3.6 and 3.8 s, with a failure timeout of 3 s. The power cut held one for 74 and 78 s, which includes the starts and the lag bound. The finalization then completed by itself, once from a single node's disk.

## Finds

| Find | Commit | Outcome |
|---|---|---|
| `nacha` paid twice when a cancelled replacement hid an open original, when a dishonor was unread during an SFTP outage, when a settlement was in an unusable report, and when an ignored rejection was imported again | `f384d79d` | [Fixed](file-rail.md#what-a-second-tester-found) in `eb758f8f`. Deleting an unusable report, instead of correcting it, still releases the replacement. The manual says so. |
| Health stays `ok` for 1.5 s after a process's exit, and 4.7 s after another router's. It was a rolling restart's only gate. | `f384d79d` | The manual now waits for `/readyz` first. The delay is unchanged. |
| A refusal advised `allow_repeated_wages` for findings that it does not waive | `f384d79d` | Fixed in `c35e09c9` |
| After a loss, a repeated correction is often refused until it is confirmed, which the manual did not say | `e0b469ff` | The manual says so. |
| A `nacha` gateway died with SIGSEGV in glibc's `unlink_chunk`, while it started on an empty disk after a restore | `aa3b4929` | **Open.** The JVM's report hung before it had a stack. |

The crash did not recur in 53 starts of that gateway with `MALLOC_PERTURB_` set. The first guess was that the gateway and its adapter open their RocksDB stores at the same time. But 184 JVMs that opened four at once all survived.

## Changes to the checkers

Each of these followed a reported violation, whose record was read first. No second model reviewed them.

| Change | Why |
|---|---|
| A `pause_version` no longer proves a log position, so a pause is checked by the requests' times | It is no position any more. |
| `restore_check_pending` is no false alarm | It is the documented state after a power cut. |
| A repeated key's first item need not claim it if findings refuse its run | That item claims nothing. It may get `idempotency_conflict` instead of the findings' error. |
| A worker may be unpaid if an amendment was admitted and never submitted | That is documented, and the run is then not fully paid. |
| A worker may be unpaid if a loss took the payout, and its repeated file was refused and not confirmed | The operator was told. |

## Not checked

- The rates were hundreds of payouts a second, apart from the bursts, on four shared cores. The brief's figures of scale were not part of this check.
- `failure_timeout_ms` was 3 to 10 s, and the lag bound 0 to 45 s. No clock was changed, and a killed process kept its page cache.
- The wage check confirms no finding, except in some repetitions of admitted files after a loss. It avoids the documented residual risks.
- Not tried: an S3 archive, metadata-only mode, rolled-back or damaged disks, a change of bank, the security promises, the SDK, the console, and the CSV reader of `pay`. Files went through the HTTP API.
