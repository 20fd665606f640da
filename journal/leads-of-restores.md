# Limits and leads of restores

## Limits that stay

Each proof names two situations that the cluster cannot tell apart, and that need opposite actions. Each has a test that is expected to fail.

| Limit | Why no fix exists | What was tried or considered |
|---|---|---|
| The bank's log lags beyond its bound | For any wait, a bank that never got the payout and one that hides it for longer give the same replies. Sending pays twice in one case, and never sending leaves a worker unpaid in the other. | A probe payout would show the lag, but any key may have been paid, so the probe is itself the double payment. A lag that was measured earlier is lost with the log. See [receipt-lag.md](receipt-lag.md). |
| Only the lost log knew a bank | The backup, the topology files and the logs of all named banks are the same whether or not a further bank was used. Only a person knows. | The ledger and `confirm-fence` now name the banks that will be read, and the confirmation states that there was no other. A required `--bank` option would break scripts, and be copied from that output. A false statement still pays twice. |
| The bank replaces `reference` | The lost request's reference exists nowhere. A rerun of "Wages" that the bank logged as "PPD 0042" looks like a new wage under the key of one whose reference was "PPD 0042". | Accepting every reference passes the test, and silently leaves that new wage unpaid. The conflict pays nobody twice, and names the field. Two narrower rules were considered, and not built. Accepting any reference until the resume has the same fault in that period, also with a bank that echoes it faithfully. Accepting it once a surviving payout's receipt has shown a replaced reference still hides the new wage. |
| An unresolved entry of 0.3.0 had `metadata` | Its only hash covers the metadata, which no receipt has. So a receipt with the right bank numbers and one with others both fail to match. The other cases of `PaymentHashTest` require a refusal of the second. | [Counting it as paid](bugs/old-entry-contradicts-its-receipt.md) would hide a wrong destination. `uncertain` is true, and the rerun of the payroll settles it. The gateways' stores are lost with the cluster, so only the client has the bank numbers. |
| A restore or a forced failover loses acknowledged, unsent payouts | Both begin when every synchronous copy is gone. What survives is the same whether or not the payout was submitted. | Only a further synchronous copy helps, which is what the witness in a third site is. Archiving the log between backups would shorten the range without closing it. The ledger is marked incomplete, and the outbox waits for the rerun. |
| Snapshots of all machines include their memory | The resumed cluster is in exactly the state of one that was paused for that time, and a gateway may already hold the grant for a request. | A jump of the wall clock could start the check of a power cut. But that request would leave first, and a guest's clock may also be set only later. The next reading of the bank's log reports the receipts. |

The simulation cannot copy a process's memory. `RestoreLimitsTest.paysOnceAfterASnapshotWithMemoryIsResumed` therefore runs one seed twice to the same point, and gives the second run's bank the receipt of the first.

## Leads

| Lead | Result |
|---|---|
| A disk from before a restore returns afterwards | A node or witness counts as foreign, and the shard fails over beside it: `RestoreTest.failsOverBesideADiskFromBeforeTheRestore`. The random simulation returns such a disk in every restore run. A disk that is still there *during* the restore showed [two](bugs/restore-continues-an-earlier-restore.md) [bugs](bugs/unformatted-witness-stalls-restore.md). |
| A restore with 60,000 lost reissues fails over again and again | Not reproduced on 0.5.0. On one shard of real processes, with `failure_timeout_ms=5000` and C1 only, one run listed all 60,000 contradictions 13 s after the start, in one epoch. The suspected search of a list for each account had already been replaced by a set. |
| A backup is taken during a long reconciliation | It restores, and both a paid and an unsent entry end up paid once: `RestoreTest.restoresABackupThatWasTakenDuringAReconciliation`. |

The first random runs with a returning disk failed with `foreign-store-used`: 3 of 20, and then 10 of 200. I first suspected saved disks that were empty. The two traces that I read had a replay of old messages just before the failure,
which can be from processes that the restore had ended. No connection outlasts both its ends, so the simulation now forgets its sampled messages when that disk returns.
