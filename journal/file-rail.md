# Paying by ACH file

**Problem.** At 100 requests a second, a provider's API needs 83 hours for 30 million wages, so payroll goes by NACHA file. A file differs from a request in three ways. It takes minutes to build and upload,
while a batch must be written within 1 s, or a promotion waits for it. The bank answers with totals, and cannot list our keys, which a restore needs. And it holds the payouts of all shards.

## Where the file's state lives

| Option | Result |
|---|---|
| Raise `send_deadline_ms` to minutes | A promotion would wait that long for a silent gateway. |
| Each shard commits its part of a file, and later a release. A gateway renames the file once it has all releases, and voids it otherwise. The archive is a second record for restores. | Our first design, on paper only. We estimated 9,000 to 13,000 lines, with new records, new cases in the cross-check and the restore, and a rename that needs all 40 shards within 1 s. One shard's failover would void a file. |
| A separate spooling service with the HTTP API | It needs its own replication and failover. |
| **The archive is the bank, as far as the cluster knows. A payout arrives when the archive's log has it, and the gateways move that log's entries into files.** | Chosen. About 3,300 lines, all in the adapter. |

The first design already needed a replicated, append-only store with create-if-absent, and trusted it across a restore. Such a store is a consensus service: only one writer creates object N. So a gapless series of
objects is a log, and each append is conditional on the whole state before it. Once that log has every payout and every result, it is an ordinary receipt log with a lag bound of 0. Fences, grants, the ledger, restores and
the checks of the log then apply unchanged, and the cluster's simulation covers them as a bank that settles later. A failover does not notice a file, whatever its size.

The price: a payout cannot be cancelled or paused between its submission and the next cut-off. In the first design that time began shortly before the cut-off. Holds keep a run cancellable until its release, and frequent files shorten the rest.
Every payout is also stored three times in the archive: as accepted, in its file, and as settled.

## One delivery of each file

1. A worker logs "file N has the entries from a to b". That replaces any earlier file which is not staged.
2. It archives the bytes, and uploads them to the staging directory, under a name that is never used again.
3. It logs "N is staged", if N is still the open file. Only this takes the entries out of the queue.
4. Any worker renames the file into the inbound directory, as often as necessary, and logs "N is sent".

The source of the rename exists once, so an atomic rename delivers once. The first design had a void marker, to defeat a delayed rename. It is unnecessary here, because a staged file is never withdrawn.
If the bank deletes a staged file, we take it for sent, and the missing acknowledgement raises an alarm. That errs toward an unpaid wage that someone sees. The lease between the gateways only saves work.

A submission must not be repeated, and a write to S3 can fail without an answer. A retry of the same object would be idempotent, but could put the first byte after the deadline. So an empty segment competes for the number instead.
Whichever is there afterwards decides, and a lost reply leaves nothing uncertain while the gateway lives.

| Mistake that pays twice | What prevents it |
|---|---|
| Upload again if the final name is absent; rely on the bank's duplicate detection | No file is uploaded twice. |
| The standard SFTP rename, which OpenSSH does as a link and an unlink | A server without `posix-rename@openssh.com` is refused. |
| Stage where the bank collects | The options are checked, and so is a link on the server. What the bank does with that directory stays an assumption. |
| Take silence, a held file, a duplicate rejection or a past effective date for a decline | Only a final `rejected` with matching totals declines. |
| Reissue all of a partly rejected file | A line selects a batch or an entry. |
| Match a return by its trace number | Only the reference matches, with the account and the amount. |
| Take a notification of change, a reversal, or a reversal's return for a return | Only the codes 21 and 31 with an addenda of type 99 are returns. |
| Archive after the rename; trust a backup's view of a file | The cluster stores nothing about files. |
| A client's default retries | Those of the S3 client are off. |
| Point a second bank or a sandbox at the archive | The first segment names the bank's URL. |

`RailSimulationTest` runs three gateways, with a crash, a pause, a failure, a lost reply or a late effect at any operation. We wrote it after the adapter, not before, and it found no fault. The example tests found one:
the CSV library accepted a row with too few fields, so a rejection that was cut before its `batch` column concerned the whole file. Its totals would have had to match too.

### What a tester found

A model that tested the adapter on real processes paid wages twice through `reissue`. No entry was delivered twice. Each time, a payout was declined although the bank could still pay it.

| Find | Our mistake | Now |
|---|---|---|
| A rename failed for hours, and the alarm for a missing acknowledgement named the file. The operator rejected it, as the manual says, and the repaired gateway then sent it. | That alarm counted from the staging. | It counts from the release. Reports are imported before a delayed release, and a line about a file that is still staged is ignored for good. |
| An overdue payout can be resolved while it is still queued. | We had taken "the bank does not have it" for final. | The archive declines a replacement until its original has a result there. |
| A settlement after a rejection only made its report unusable. | An alarm does not stop `reissue`. | It is a conflict. |
| The ISO codes for duplicates declined, and so did a row that was cut inside its code. | We listed the dangerous codes. | Only known codes decline, and the last row needs its line break. |

It also got one key to the bank twice. After a forced failover the operator revoked the bank's credential, as for an API, and an old gateway still wrote to the archive. A warning would not have fixed that. The archive has every key, and
each append depends on its whole state, so it now answers a known key with its first receipt. That costs one read of the index for each payout. And a change of options could stop all payments, because the SSH client swallowed the interrupt that ends the old worker.

### What a second tester found

Another model paid a wage twice in four more ways, again through a replacement. We had let the archive stand for the bank in one question too many: it knows what was sent, but not whether a failure is final.

| Find | Our mistake | Now |
|---|---|---|
| The replacement of an open entry was cancelled unsent, and then replaced. | The archive follows a chain only through the payouts that it has. | The shard knows the whole chain, and already looks it up before a replacement. That lookup now marks an entry without a result as unconfirmed. |
| A dishonor was posted while the SFTP server was down. A settlement after a rejection was in an unusable report. | A lookup confirmed a failure however old the last import was. | Every key is unconfirmed unless the last import used all reports whole, and is at most 10 s late. |
| A rejection from before a file's release was ignored, and imported again when a line was appended to its report. | A report was known by its size and time. | The log records each file that any report, also a malformed one, names before its release. A rejection of that file is a conflict. |

The replacement of an unconfirmed payout stays `pending`, with the condition `replacements_unconfirmed`. A decline, as for `original_open`, needs no new field, but costs an operator's reissue after each restart of a gateway.
Failing the lookup would make an outage of the whole bank out of one report. A dishonor within the last `report_interval_ms`, or after the replacement is queued, still comes too late, and raises its conflict.

On efdb3ce1, three of the tester's four cases delivered one entry. The fourth ended by deleting the unusable report, which released the replacement, and so paid twice. With the report corrected instead, the replacement was cancelled.
Deleting or ignoring a report is the operator's statement that it has nothing of use, and the alarm now says so. Since 0.8.0 it is not: see [the reports of an ACH bank](bank-reports.md).

### A payment by other means

At an API bank, the log shows a manual delivery under the payout's key. The archive cannot, so the runbook's procedure paid twice: pause, deliver, resume. Only a sentence of the manual warned of it.
No rule of the cluster can detect it, because the runs with and without that delivery have the same archive, reports and requests.

| Option | Result |
|---|---|
| Hold the pending payouts after every outage of the archive, until an operator answers | Rejected. Each 5 s of trouble with S3 would stop a payday. |
| **With `nacha`, a resume needs `confirm_undelivered`.** Its refusal says to cancel and write off what was delivered. | Chosen. It asks where the procedure ends, and where an operator is present anyway. |

A delivery without a pause, or of a `submitted` payout, stays an assumption of the guarantees.

### A row that no file can hold

A client cannot know the adapter's limits, so such a row was refused only at its write, after the other rows of its pay file were paid. The router now marks it at the upload, and the seal refuses the file unless the row's key has a payout.
Refusing the upload would have been simpler, but a file that was paid before the change to this rail must still replay. A row above `max_amount_usd` is still refused by itself.

## Lookups

| Option | Result |
|---|---|
| An index in memory | 12 bytes for each of 60 million receipts of one payday |
| An index in the archive, with each file | A lookup of 1,000 keys would read from every file. |
| **A hash of each key and its segment, in a local RocksDB** | 24 bytes for a payout. It is rebuilt from the log. |

## Measurements

One run on a shared machine with a load average of 70, with a heap of 384 MiB, a directory as the archive, and MINA's SFTP server on loopback. It had a million entries with UUID keys, in about 430,000 batches.

| Step | Time | CPU time of its thread |
|---|---|---|
| Submitting, in requests of 5,000 | 8.0 s | 7.0 s |
| From the cut-off to the rename, 177 MB | 11.9 s | 8.7 s |
| Importing its settlement | 6.7 s | 5.9 s |
| A new gateway's index | 5.9 s | 5.2 s |

The check for a known key came later. With it, submitting took 21.5 s of CPU time, so one gateway takes about 46,000 payouts a second. Each check is a range scan, which uses no Bloom filter, and a row for point reads would be the next step.
That run's file took 22 s, with 10 s of CPU time.

The archive had 639 MB. One gateway writes one segment at a time, so a bucket that takes 100 ms to check the last and to write the next limits it to about 24,000 payouts a second with requests of 5,000, and 38,000 with 20,000. That is computed, not measured.

## Real processes at each step of a file

A cluster of one shard had its archive in SeaweedFS, behind a proxy, and sent its files to an SFTP server of Apache MINA. Both stopped the gateway's request at a chosen step, while processes were killed and their disks deleted.
The bank was a script that moved each file out of the inbound directory, counted its entries by account number, and settled it. Each round had 500 new payouts.

| The gateway's request was stopped | At |
|---|---|
| After its effect, before its reply | The submission's segment, "started", the archived copy, the first bytes of the upload, "staged", the rename, and "sent" |
| At its start | The upload's open |
| Before its effect, which followed 14 s after the fault, so after the lease had expired | "Staged", the rename, and the report's import |

| Destroyed at each of these 11 steps | Commit | Entries | Arrived once, and `paid` |
|---|---|---|---|
| The gateway that made the request | aa3b4929 | 5,500 | 5,500 |
| The primary | aa3b4929 | 5,500 | 5,500 |
| That gateway's region, or the primary's if the gateway was in the third site | aa3b4929 | 5,500 | 5,500 |
| All three sites. The cluster was restored from a backup that preceded every round, and the round was submitted again. | aa3b4929 | 5,500 | 5,500 |

No payout needed a resolution. No file was left in the staging directory, and `audit` balanced against the bucket. The script found no fault of the rail. It is no test of the suite, because its 44 rounds take about 25 minutes.
The sites had no latency, the archive and the SFTP server never failed, and no request was dropped before its effect. `RailSimulationTest` has such faults.

Our script first found the gateway by the source port of its connection alone, which another connection can have too. It once destroyed a witness instead.

## The simulated ACH bank

The history check compares the clients' record with the bank's log by key, and a file has no keys. With `--rail nacha`, the simulated bank takes the amount, the destination and the number of arrivals from the files, and only each entry's key
from the archive. A second delivery is therefore a second receipt, whatever the archive says.

A file can reach the bank long after the failover of the primary that submitted its entries. So the check of P4 does not bound the arrival times at this bank. The other rules are unchanged.

## An independent check

The WebAssembly build of moov-io/ach (e7de08ac) accepted a file of 1,003 entries in 40 batches. It wrote the same bytes back, except that it cut our 10-digit origin to 9. It rejected five of six corruptions, and missed a wrong file total.
Our reader parsed that project's four samples of returns, a dishonor and notifications of change. No real bank has seen a file.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Its ACH mode

With `cluster up --rail nacha`, the provider also runs an SFTP server, and the gateways use the adapter `nacha` with a cut-off every 2 s. The archive is the directory `archive` of the cluster.

The provider collects each file, checks it with a parser of its own, and logs every entry as an arrival. It then writes an acknowledgement, and after `settlement_delay_ms` a report of the declined and settled entries.
A file has no keys, so the provider takes each entry's key from the archive. Its HTTP API shows those arrivals, and `audit` and the history check compare the cluster with them.

| Setting or call | Effect on files |
|---|---|
| `decline_probability`, `return_probability`, `change_notice_probability`, `POST /v1/returns` | The reports have rejections, returns and notifications of change. |
| `lost_request_probability`, `lost_reply_probability` | The SFTP session ends before or after a rename. |
| `outage_status`, `throttle_probability` | No file is collected or reported. |
