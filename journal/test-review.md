# Reviews of changed tests

A model reviewed every test and check that changed between 0.4.0 and `1c7300a6`. It had written none of them. Each had to be as strict as before, or to
have changed only with the promised behavior. It also settled the tests that were weakened before 0.4.0. A second model [reviewed its changes](#second-review), and the later ones.

## Tests that changed after 0.4.0

| Test or check | Change | Verdict |
|---|---|---|
| `ShardHistory.isRolledBack` | Also covered the epochs between old disks and their detection | **Weaker.** Only tokens needed that, but it also excused `version-reused`, `uncommitted-record-shown` and `reported-records-lost`. Those now excuse only the lost records themselves, which is stricter than in 0.4.0. |
| `UnexplainedReceiptTest` | Ran with a lag bound of 0 | **Weaker**, because nothing limited the pages at another bound. A second test allows two scans for each shard there. |
| `UpgradeIT` | Resumed `--all` | **Weaker**, because an upgrade that paused every shard would pass. It now requires exactly the expected shards to be paused. |
| `WitnessSpaceTest` | Required 200 payouts before the witnesses were full, instead of 500 | **Weaker** for the two older tests, which pass with 500 and have it again. |
| `IncidentIT` | Restored `east` instead of `central`, in an unrelated commit | **Weaker.** It now restores both. |
| `RefusalTest.isolatesARejectedPayoutThatReturnsAfterTheLagBound` | A lag bound of 60 s instead of the default 300 s | **Weaker, and not restored.** With the default it needs 1,810 s, and its limit is 1,500 s. Each rejection waits for the bound on an idle cluster, and a shorter wait [pays twice](bugs/lagging-lookup-after-refusal.md). A second case has the default bound and declared `not_processed_statuses`, within the same limit. |
| `WitnessReplacementTest.sealsNoReplacementAfterAPrimaryHasReturnedToTheReplacedWitness` | Restarts the replacement at its end | Changed behavior: a displaced witness counts again only after a restart. Without it, only the final check of readmissions fails. |
| `ReadChecker` | Ignores `refusal_count` | As strict. The field is new, and no API shows it. |
| `BackupIT` | Expects exit code 4 from a lost run's cancellation | Changed behavior, and it also checks the warning. |
| `stopsSendingTheExpectationToAProviderThatLacksIt` | Expects two `Expect` headers after silence | Stricter: it now checks the first result, and that no body was written. |
| `MessagePolicyTest` | A gateway relays reads | [Changed behavior](bugs/cancellation-not-relayed.md). A new row keeps a refused case. |
| `PayRunAudit`, `ResultTransitionsTest` | A failed payout with a conflicting receipt is owed | Changed behavior. Both still compare exactly. |
| `PayRunAudit`, later, in `c9ebcdfc` | A wage for which its run's cancellation was [too late](bugs/returned-too-late-payout-not-owed.md) is owed | **Weaker**, as another model found. The oracle copied `cancellation_superseded`, so it accepted either answer for most run-cancelled rows with a payment in their chain. It has one expected answer again, and reads neither that flag nor `cancelled_by_key`. The simulation records each committed record's row changes. A run-cancelled row can be owed only if it or a predecessor was paid, or had a paying conflict, at or after the record that cancelled it. As before, states, receipts and write-offs come from the nodes' rows. A mutant that never sets the flag fails seed 12004486. One that sets it on every stopped reissue of a returned wage fails seeds 13600179 and 13600369, which it passed with the copied flag. |
| `ForcedScenario`, `OperatorRoutine`, `FailoverIT`, `OperatorCases`, `CancellationTest` | Resume after a forced sign-off | Changed behavior. `batch-before-lost-orders` checks the pause. |
| `ReconciliationSourceTest` | Puts its uncertain payout into the gap | Changed behavior: older ones are not looked up. `EarlierOutcomeTest` covers them. |
| `ForcedFailoverTest` | Lets the replies to a registration through | As strict. That message is new, and the survey is still held. |
| The mock bank sends `Max-Receipt-Lag-Ms`, and simulated clusters have a bound of 1.5 s | | **Weaker** for one unchanged test. In `detectsRolledBackDisksByAFollowerThatReportsAfterTheReceiptScan`, the wait for the bound outlasted the late report, so the mutant `assumption-after-reports` passed every scripted test. That test now has a bound of 0, and catches it. |
| `FailingBankTest`, `HealthIT`, `ProviderJsonTest`, `SessionTokenTest` | | Stricter or equal. |
| `PayrollFileTest`, `AccessCases`, the format versions, and moved helpers | | As strict. `InstructionColumnTest` has the date with a two-digit year. |

## Tests that were weakened before 0.4.0

| Test or check | Result |
|---|---|
| `servesNoStaleCopyOfAGapAfterAPowerCutLosesItsReplacement` | Exact again: the ledger must list that payout. Its first expectation, an empty ledger, cannot be met. The state has [copied records too](catch-up.md#the-replay-point), so only the journal proves a delivery, and the power cut precedes its fsync. Omitting the payout would mean omitting real gaps. |
| `refusesAPauseThatARouterHeldDuringALaterResume` | Its successor requires that the late pause is acknowledged, holds payouts until a resume, and now also that the status shows it. |
| Cancellations that a restore discarded | No longer excused in random runs, where the operator repeats them. |
| Every refused key after one false refusal | Narrowed: the key's last request must be the refused one, and its batch must have closed after the first false refusal. |
| An unreadable return without a key | Narrowed: a shard must have committed it as an unexplained receipt or a contradiction. |
| `ObservedLogStore` | Kept. It withdraws only a copy that the checker had credited without reading it, and that was already damaged. |
| `DataLossBudget` | Kept. Seed 39659 destroyed every copy of a shard, and 3068599 left two empty witnesses. The guarantees cover neither. |
| `ReadPropertyTest` | Also runs its eight seeds through `SharedConnections` with batching on, with the same limits. |
| `HealthIT` | The summary must now match the payout's own state. `RefusalTest` fixes the timing that this test cannot. |
| `tryWrite` | Kept. It repeats only what was certainly not committed, within the timeout for which one write used to wait. |
| The automatic return is off in scripted process tests | Kept, because they name their primary. It is on in every simulation, `ChaosIT`, `HealthIT` and `RoleChangeIT`. |
| Seeds 1671, 29256 and 81398 | Each has a scripted test, which fails with the mutant `closed-entry-bodies`, `older-ledger-searches` or `suspended-state-snapshot`. |

The first test for 1671 passed without its fix: the node caught up before its snapshot arrived, and so kept its log.

## Mutants

Seventeen edits in `tools/mutations.toml` seemed to name text that no longer existed. They differ only in white space, which the tool ignores, and the scripted tests catch
all 14 of their mutants. There are 23 new mutants. To save time, each ran only against the test classes that should catch it. Three survived at first:

| Mutant | Why | Now |
|---|---|---|
| `witness-membership-ahead` | In `sealsNoReplacedWitnessAfterTheCoordinatorsHaveLostTheMembership`, the nodes still remembered the membership. | They restart, and the mutant loses a commit. |
| `refusal-later-key` | The later payout was always among the first lookup's control keys, which another rule checks. | `verifiesNoRefusalByALaterRequestThatTheBankDoesNotShowYet`, in which the mutant pays twice. |
| `replacement-of-write-off` | Only `ReplacementRulesTest` covers it. | The tool also runs the state machine's unit tests. |

## Tests that had never been seen to fail

Each part of these fixes was removed by itself, and the named test failed.

| Bug | Removed | Failing test |
|---|---|---|
| [Silence as health](bugs/silence-counted-as-health.md) | The stalled disk's condition; its use for coordinators, and for the standby; the waiting coordinator's condition | `ProcessConditionsTest`, `AssessmentTest`, `HealthIT` |
| [A renamed witness](bugs/renamed-witness-never-used.md) | The move of the link | `WitnessReplacementTest` |
| [A deleted journal](bugs/deleted-journal-file.md) | The check at an fsync, of all files, and of ZooKeeper's log; its timer | `FileDiskTest`, `EnsembleFilesTest`; `OpenLogTest`, which is new |
| [ZooKeeper's certificates](bugs/zookeeper-certificate-expiry-unreported.md) | Their gauges | `HealthIT`. The gateway's client certificate still has no test. |
| [Coordinator recovery](bugs/coordinator-recovery.md) | The survivor's admission, the formatted flag, and each of the three refusals of a new order | `EnsembleAdmissionTest`, `EnsembleFilesTest`, `DeploymentCommandsTest` |

`reportsADeletedTransactionLog` also failed once under an unrelated change. It deleted the logs as soon as the member was connected, which can precede the first
transaction. It was corrected, and `CoordinatorFaultIT` has since replaced it, because a coordinator now stops at once.

## Older mutants

100 of the 157 older mutants also ran, on several commits, above all those near the changed code. Only `assumption-after-reports` survived, as described above.

## New seeds

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| `1c7300a6` | 11,000,000 | 4,000 | None |
| The same with the narrowed checks | 11,010,000, and 900 cold copies and forced failovers from 11,100,000 | 3,900 | None |
| `3332f6e7` | 11,020,000 | 3,000 | None |
| `a32115fe` | 11,030,000 | 3,000 | 1 |
| `47c6cd08` | 11,040,000 | 2,000 | None |

Seed 11032578 showed that [a repair discarded a complete snapshot](bugs/repair-discards-its-first-snapshot.md), which is fixed. The limit was left as it is.

## Second review

A second model, which had written none of them, read every modified or deleted line of the tests and of the simulation between `1c7300a6` and `68ae2e08`.
It ran only the experiment below, and found no hidden bug.

| Test or check | Verdict |
|---|---|
| `RestoreTest.losesATokenOfALaterEpochThatBothHistoriesUsed` | As strict. Operator actions reuse the lost epoch and positions as writes did, and it now asserts that the log has passed the token. |
| `detectsRolledBackDisksByAFollowerWhosePositionTheNewHistoryHasPassed` | As strict. It still asserts the reused epoch and the passed position. The follower is isolated during the added wait. |
| `keepsTheBlockerWhenTheFirstPrimaryDiesDuringItsScan` | Changed behavior: the repeated lost payout must now be refused. The blocker, the single receipt and the lost token are still asserted. As before, nothing asserts that the log has passed the token. |
| `acceptsTheTokenOfAPayoutThatChangedBeforeRolledBackDisksWereDetected` | As strict. A resolution changes the payout, and it asserts that the version is of the doubtful epoch. |
| `stopsAReplacementThatWasAcceptedBeforeTheLostOneWasFound` | As strict in its two successors. One requires the refusal, and the other reaches the same conflict through two backups. |
| These five together | They follow a real refusal of writes, which narrows the promise that a shard accepts payouts until its sign-off. **One path has lost their coverage:** the first start on data of 0.3.0 is exempt, and still accepts writes during the check. |
| The deleted tests of `RestoreLimitsTest` | Stricter. `givesNoLostKeyToAnotherAccount` covers four placements, and none is expected to fail. |
| The simulation forgets its sampled messages when a disk from before a restore returns | **No hidden bug**; see below. It forgets more than it must: also the restored history's earlier messages. Later ones are sampled again. |
| `PayoutAudit`, `SimulatedBank`, `ShardHistory`, `LogModel` | Stricter. Each excuse is narrower, and the pause is required after more sign-offs. |
| `ReadChecker.isLost` | As strict. It removes a token's new fingerprint only to compare the point. |
| `SessionTokenTest.staysCompact` | **Looser limits**, 560 and 6,000 characters instead of 400 and 4,500, for a changed format: each entry now has a fingerprint, and the test uses the largest. |
| `WitnessReplacementTest.sealsNoReplacementAfterAPrimaryHasReturnedToTheReplacedWitness` | Changed behavior. Only an empty directory now rolls a move back, and the assertions are the same. |
| `EnsembleFilesTest.reportsADeletedTransactionLog` | Its successor requires the stop, the return and a failover on real processes. It does not check the message. |
| `RestoreTest.detectsRolledBackDisksByAFollowerThatReportsAfterTheReceiptScan`, `UpgradeIT`, `IncidentIT`, `UnexplainedReceiptTest`, `WitnessSpaceTest`, `RefusalTest`, `ReadPropertyTest` | Stricter than at `1c7300a6`. |
| `BackupIT`, `SparseExportTest`, `ProviderJsonTest`, `RouterRequestTest`, `CheckAdapterCommandTest`, and the remaining cases, fixtures and helpers | Stricter or equal. |

### Old messages and a disk from before a restore

The author had read two of the failing traces. To test that explanation, 200 restore seeds ran twice at `68ae2e08` (`--first-seed 6 --stride 20`).

| Replayed messages | Failures |
|---|---|
| All | 9, all `foreign-store-used`: 7 witnesses acknowledged an append, and 2 nodes answered a read |
| All but those sent before the restore to the machine whose old disk has returned | None |

So each failure needs a message of the lost history to reach a new process on a disk of that same history, which rightly takes it for its own.
A restore begins by stopping the old cluster, and no connection outlasts both its ends. An old process that keeps running could send such a message, but that breaks the restore's first step.

## `PayRunAudit` in `6917ed82`

A model that had not written this change reviewed it. The audit still has one expected answer for each row, and calls no production code.

| Change | Verdict |
|---|---|
| A failed payout is owed although its chain has a paying conflict | Changed behavior, and as strict. The promise exempts only a payout that is replaced, written off or cancelled on request. The old check required that a possibly unpaid wage was not owed. |
| A withheld key that is resolved as cancelled is not owed | The same answer as before, which the runbook states. The audit accepts the `unidentified` conflict at any index, and the nodes only as the first paying one. Where these differ the audit fails, so it hides nothing. |

That model then added the mark that a replacement [inherits during a restore](bugs/repeated-reissue-forgets-too-late-wage.md). No seed had reached it. `LostActionsTest.owesTheRepeatedReissueOfAWageThatWasPaidLateAndReturned` does,
and the earlier audit rejected the nodes' correct answer. The audit takes that period from its own model of the log, and still reads neither of the nodes' flags. The test's other cases require that the wage is not owed after the resume, or after a cancellation by key.

## `replay-point-too-high` and snapshots

Seed 13800159 failed this check, although the ledger was right. A node had copied records from a witness, lost its disk, and then received them in another node's snapshot.
The check still counted them as known only from a witness. It now forgets them when the node installs a snapshot that another node has sent.

## Review of the changes to refusals, probes and the first read

A model that had written none of them read the test changes of `3cbe7b00` to `1902acae`, without running them. No check against double payment was weakened.

| Test or check | Verdict |
|---|---|
| `remembersAFalseRefusalThatFollowedTheBackup` was replaced | **Weaker:** the replacement checks another property. The expected failure and its README row are restored. |
| The README row about a server that replaces the bank was removed | Only the answer 200 was fixed. A 429 after it is [fixed too](bugs/probe-passes-429-of-a-wrong-server.md), and the rest has a row and a test. |
| Simulated and local clusters set `assume_unused_bank=1` | **Weaker, and not changed.** Only `FirstReadTest` has the default, which hid a [bug](bugs/first-read-refuses-cancellations.md). |
| `resendsOnceALaterRequestIsVisible`, `paysTheValidPayoutsOfARejectedRequestOnAnIdleCluster` | Changed behavior: there is no early resend. The second one's limit grew from 30 or 330 s to about 660 s. |
| `isolatesARejectedPayoutThatReturnsAfterTheLagBound` | Its limit of 1,500 s became 330 s in one case, and 1,530 s in the other. |
| `doesNotResendARefusedRequestWhileLookupsFail`, `verifiesNoThrottledRequestByALaterPayout` | As strict. The first does not assert `PAID`, and the second passes if only one payout waits. |
| `FirstReadTest`, `ProviderJsonTest`, five former expected failures, `ReadChecker.clearIsolation`, `mutations.toml` | As strict, or stricter. |

These gaps remain:

- No mutant covers `RejectionPolicy`, `IsolationQueue` or `assume_unused_bank`.
- `ModelPrimary` has its own batching, so the gateway's tests of isolation partly test that model.
- `uncertain-without-cause` excuses five sole rejections in an [outage](bugs/funds-end-during-isolation.md), and any refusals [after a false one](bugs/untrusted-rejections-make-backlog-uncertain.md).

## Lost resolutions, and the assertions removed since 0.4.0

A model that had written none of them read the test changes of `8ef269b9`, and the lines that five tests have lost since `31fd3e8b`.

| Test | Verdict |
|---|---|
| `LostActionsTest.stopsTheReissueOfARebuiltReplacementWithItsOriginalsPayRun` | As strict until the resume. Nothing covered a reissue without the replay after it, which [guessed a run](bugs/reissue-joins-guessed-run.md). That has a test now. |
| `WagePropertyTest` | Stricter: a reissue names no run, as in the product, so `findPayRunRefusal` no longer hides a missing countermand. Its new filter of empty run IDs loosens nothing, because the runs' owed totals must still equal the wage's. |
| `ReceiptReadTest` | As strict. The three assertions only moved, with the same load and limits. |
| `ApiServerTest` | As strict. The stream's assertion uses a helper, and the loop is a class of its own. |
| `DataDirectoryTest`, `StateMigrationTest` | As strict. The versions rose by one, and the first opens both earlier ones. |
| `HttpBankProviderTest` | Changed behavior: a silent bank gets exactly two expectations instead of one. The test now also requires that no body follows the first, and two answered requests. The test of unusable replies has the same assertions. |

## The console test counted rows during a page change

`console.test.js` once counted 0 uncertain payouts instead of 5. After the click it waited for any table row, and the previous page has rows until the browser's `hashchange` event.
The count could then meet the new page while it loaded. This cause is inferred from the code. The test now waits for the new page first, and its assertion is unchanged.

## Corrected files, restores and receipts

Models that had not written these changes reviewed them by reading.

| Test | Verdict |
|---|---|
| `CorrectedFileIT`, `InputRulesIT`, `CancelledRunCheckTest` | Every refusal is still asserted. Four tests that required the next period to be paid without an option were replaced or removed, because `pay` now [asks once](corrected-files.md). That is a changed contract, not a fix. |
| `HealthIT` | Looser in time. Its set-up waited 60 s for the end of `gateway_impaired`, which may last 60 s after its cause, and failed on two cores. It now waits 75 s more. |
| `LostReplacementTest` | One expected failure ended with another trigger: two settlements remove the conflict, and one still leaves it. |
| `PayRunAudit` | As strict, but it copies the product's rule for the inherited mark, and so cannot show that rule to be wrong. |
| `PayRetryAfterTest`, `RouterRequestTest`, `CancellationTest`, `ForcedFailoverTest`, `UnfinishedRestoreTest`, `BankEchoTest`, `RepeatedReissueTest`, `BackupIT` | As strict, or stricter |

## Two tests of the load generator failed once each

`ConnectionPoolTest` and `LoadGeneratorTest` each failed once at a load average over 100, and their output was not kept. I guessed CPU starvation, because the first holds requests that time out after 15 s.
That guess failed: both pass on one core beside 5 and beside 12 busy loops. The cause is unknown, and the tests are unchanged.

`InputRulesIT` failed once because its simulated bank ended at its start, with an empty log. Nothing was out of memory. Other fault scripts were running on that machine, so I suspect a signal to a reused process ID, but did not show it.

## The tests of 0.6.0

Models that had not written these changes reviewed them by reading.

| Test or check | Verdict |
|---|---|
| `AuditorTest`, `InvalidReceiptTest`, `CancelledRunCheckTest`, `PayoutAudit`, `PayRunAudit`, and the format versions | As strict |
| `UnansweredCheckTest` | Changed behavior, and still exact. A first payroll's row now waits for its other spellings. |
| `FirstReadTest` | Changed behavior: a cancellation is confirmed only after the read. **One case is lost:** no test there has a foreign receipt that cancels an accepted replacement. |

The check before a forced failover made `ForcedFailoverTest.rebuildsSeveralPagesOfClaimsFromAShardThatKeepsTakingWrites` exceed its 2,000 ms. The limit stays.
The recovery had waited for its 250 ms timer between the scan and the rebuild, and now goes on at once.

## The last changes of 0.6.1

A model that had not written them reviewed these by reading, after the release.

| Change | Verdict |
|---|---|
| `RouterWarmUpTest` | Stricter. The old assertion, 600 requests, only moved beside a shared constructor. A new test requires that the timer is cancelled before the close. |
| `DeploymentCommandsTest` | Stricter. The output must lack one more text, and a missing retired credential must be named. |
| `PayeeIndexTest` | Stricter: two more file sizes and two new tests. The class has since gone with the client's guesses. |
| `81c5286b`, `Machine.listConditions` | Hides nothing. The exception goes to the process's event loop, where any other read of a damaged row sends it. That call returns no condition, from a process that then stops. |

## The tests of 0.7.0

A model that had written none of them compared the tests, monitors, audits and history checks of `81c5286b` and `e76f98dc`, by reading. For the deleted classes, `PayrollFileTest` and `HttpBankProviderTest`, it compared
the names of the old tests with the new cases, and read only those old tests that seemed to have no successor. It ran no mutant.

### Checks that were lost, and are back

| Lost check | What its loss hid | Now |
|---|---|---|
| A file without `--corrects` that has a too-late row's account and amount was refused | **A second payment.** The cluster compared such a file only by destination, so it admitted that row if every row had other bank numbers. Each new case kept a destination. | Fixed: an open cancelled run also collides by account. `PayFileCorrectionTest.findsAnOpenCancelledRunByTheAccount` |
| `LostActionsTest`: the expected failure for a lost reissue was replaced by a test whose correction has `replaces` | The old case still fails, and had left the known issues. | Both tests run, and the known issue is back. |
| `BackupIT`: two expected failures became passing tests at a bank with origin tags | They still fail at any other bank, which is the default. Three related failures had kept their tests, and lost their known issues. | Both variants run, and all five are known issues again. |
| `CancelledRunCheckTest`: `--corrects` of a run with `may_omit_payouts` | Nothing. The refusal and `--allow-missing-rows` had no test. | `IncompleteRunCorrectionTest` |
| `CorrectedFileIT`: a too-late row while replication lags | Nothing. It went with `cancelled_run_keys`, but the home shard must still read current rows. | `refusesATooLateRowWhileTheFollowersLackItsPayment` |
| `NginxTest`: fewer than 10 failed probes in 2 s | Nothing. The backoff moved from the adapter into the gateway, without its test. | `FailingBankTest.backsOffFromAFailingProbe` |
| `GatewayLoadTest`: the time to drain a backlog | The limit grew with the measured number of probes, so any number passed. | At most one probe a second |

### Payroll files

Each double payment or false refusal of a file that 0.6.1 listed as a known issue has a passing test.

| Case | Test |
|---|---|
| A paid file under another run ID or other keys | `InputRulesIT.refusesPaidFileUnderOtherKeysWithOrWithoutARun`. After the window it needs periods, which the guarantees state. |
| An undeclared correction with other account IDs | `CorrectedFileIT.refusesUndeclaredCorrectionUnderAnyAccountId` |
| Two corrections, the first unfinished, or with unrelated account IDs | `refusesWageThatAnIncompleteCorrectionHasPaid`, `needsARunForTheCorrection`, `refusesWageThatAnotherCorrectionHasPaid` |
| A row that was paid outside the run, or never recorded in it | `refusesRowThatWasPaidOutsideTheRun`, `refusesPaidRowThatTheRunNeverRecorded` |
| A cancellation that missed a shard | `PayRunOutcomeIT.paysNoCorrectionWhileTheCancellationHasMissedAShard`, `PayFileCorrectionTest.stopsARerunOnAShardThatMissedTheCancellation` |
| A too-late worker with another ID and other bank numbers, or shifted IDs | `refusesTooLateWorkerUnderAnotherAccountId` |
| A cancelled correction | `refusesTooLateRowOfTheFirstRunAfterItsCorrectionIsCancelled` |
| A stalled `pay` beside added rows | `InputRulesIT.refusesStalledSubmissionOfAWageThatAnAddedRowHasPaid`, `paysEachWorkerOnceAfterAClientIsKilled` |
| Three false refusals of a correction | `correctsEachOfTwoRunsOfOneAccount`, `keepsTheRunOpenAfterAConfirmedNextPeriod`, `paysStoppedWageThatEqualsATooLateOneOfTheSameWorker`, `paysNewWorkerOfACorrectionAfterOneConfirmation` |
| New accounts while a shard is down | `PayFileRecoveryTest.admitsAFileWhileAnotherShardIsDown`. The home shard must be up. |

The other deleted tests checked the client's guesses, its samples of unavailable shards and its manifest races, which are gone.

### Other tests

| Test | Verdict |
|---|---|
| `ForcedSelectionTest` | Stricter. Four expected failures pass, and assert the recorded defect. The two tests of a waiting request went with that wait. The trimmed witness's payouts are now in `SalvageTest`. The helper `forceFailover` now waives every witness, so each test of a refusal names its waivers. |
| `ClosedBankTest`, `FormattedCoordinatorsTest`, `EnsembleAdmissionTest` | Changed behavior: an operator's waiver or declaration replaces a timeout. Each also asserts the wait before it. |
| `WitnessRestartTest`, `LaggingFullWitnessTest` | Two expected failures now assert [the wait and its remedy](witness-stalls.md), and two pass. The first wait is shown to be necessary. The two for a full witness are argued only for the worst case. All three stay known issues. |
| `ReusedEpochTest`, `OldWitnessDisksTest` | Stricter. They have every case of the deleted `ReusedEpochLimitsTest`, and now end with the audit. |
| `RestoreTest.detectsOldDisksByAFollower*` | Changed behavior. They hold the follower's report until the promotion, because an earlier one now prevents it. `OldWitnessDisksTest` has that case. |
| `AbandonedHistoryTest` | As strict. The primary now answers a fork's probe, so the test asserts the replica's staleness instead of the silence. |
| `SessionTokenTest.staysCompact` | Looser by the epoch ID: 780 characters instead of 560 for 40 shards, and 8,000 instead of 6,000 for the largest cluster. The SDK allows 12 KiB, and the router 20 KiB. |
| `BankBehaviorTest`, `RefusalTest`, `FailingBankTest`, `RejectionPolicyTest` | Changed behavior: a rejected payout stays pending. The further rejections are bounded on both sides, and the longer waits equal the backoff. Backlogs come from a pause, because an outage now adds the lag bound. |
| `LoadBalancerOutageTest` and the probes of `HttpBankProviderTest` | Moved to `BankProbeTest`, with more statuses. A bank that answers only its log, or only 429, no longer passes, by design. |
| `WagePropertyTest` | Two more required cases. It no longer cancels a run while a reissue is unapplied, because the primary refuses that order. `CancellationTest.refusesAReissueThatFollowsAnUnappliedOrder` checks the refusal, and so does the history check. |
| `CompatibilityIT` | As strict. A nested object may gain fields, and each old value must be equal. |
| `CatchUpTest`, `CopiedChunks` | Changed behavior, and stricter. The old case remains with its confirmation dropped, and the model no longer credits the positions before a fetch. |
| `VirtualRuntime` | The wall clock threw, and is now days apart on each process. Routing may use its jumps, and still not its value. |
| `FirstReadTest`, `UnexplainedReceiptTest` | Changed behavior. They first pay once more, which proves the log's order. Their limits on pages are unchanged. |
| `ReplacementRulesTest` | It upgrades to the current rules instead of those of 0.5.0, as a real upgrade does. |

### Exemptions in the simulation

| Check | Exemption | Verdict |
|---|---|---|
| `PayoutAudit` | A pending payout that the bank rejects; an uncertain one after a waived bank or a foreign payment; a sandbox's receipt | Each needs evidence from the simulated bank or the log's model. The last also needs a bank without an account ID, and the alarm. |
| `WriteHistory` | A correction's `replaces` is taken from the log. A rebuilt payout is matched by its origin tag. | This check cannot show a wrong link. `WageAudit` shows its effect, from the bank's receipts. |
| `Cancellations` | A row that a write-off stopped, or that an operator resolved | Slightly wider than needed: it does not ask who wrote the row off. An acknowledged cancellation is still checked exactly, and two checks of batch positions are new. |
| `version-reused` | Ignores `allowed_actions`, `reissue_refusal` and the run's cancellation | They depend on other rows, so no version covers them. The manual now says so. Nothing checks that they never go backwards in a session. |
| Readmission | A witness of a forced epoch, until that epoch's start commits | Narrow. It ends with the first commit of that epoch or a later one. |
| `UndetectedRollback` | Stops the load before it resumes the outboxes, after a seed had timed out | Accepted. The load ended one step later anyway, and no safety check is lost. But no seed shows that a restoring shard finishes its scan while other shards extend the bank's log about as fast. |
| `UndetectedRollback` | Sends no read to a fork that has kept running, until it has heard its peers | That node accepts a lost token, and has no evidence against it. The guarantees promised `token_lost` without this exception, and now state it. |

### Changes after the first full test run

| Test or check | Verdict |
|---|---|
| `LedgerAudit` | A ledger may now have contradictions for keys that were paid outside the cluster. Their keys are checked. The comparison's mismatches are only bounded by the number of such keys, so a false one can pass in those seeds. |
| `BankBehaviorTest.keepsTheRestOfABacklogPending*` | It waits for each payout to be pending, because a retry may be in flight. One that stays uncertain still fails. |
| `CatchUpTest.listsWhatOnlyASealedPrimaryHasHeardOf` | The set-up bars other candidates. The assertion is unchanged. |
| `SalvageIT` | Changed behavior, and stricter: a finding refuses the whole run, also at another amount. |
| `CancellationTest`, `HealthIT`, `PayrollWorkload` | An account for each payout, a wait for the payment, and one more kind of repetition. No assertion changed. |

### Changes from `8515c875` to `fdfe36b8`

Another model, which had written none of them, read every changed test. Tests that only gained assertions are not listed.

| Test | Verdict |
|---|---|
| `BankBehaviorTest.keepsTheRestOfABacklogPending*` | Stricter about `pending`, and **weaker** about recovery. Its deadline came from the rows' own timestamps, and the verification had only the general timeout, so about 60 s could pass instead of 30 s. The backoff justifies only part of that. The last attempt is now due within 38 s of the fault's end. It takes 34.3 s, of which 9.3 s are the verification. |
| `WitnessSpaceTest.acceptsWritesAgainWhenAnIdle*` | As strict, and the change was necessary. With a compactor that stops after one step, all three seeds fail. With the old set-up all three pass, because a full witness now drops its retention. |
| `ProviderJsonTest` | **Weaker:** it cleared the new field `arrival_result` before the comparison, and no test checked that the decoder sets it. It now asserts the field in all nine cases. |
| `PayFileRecoveryTest.asksAboutACorrectionOfAClosedRun*` | **A case was lost:** the correction to another destination had replaced the one to the same destination. Both run now. |
| `BackoffQueueTest` | As strict. Its payouts start with the longest backoff, so that the new limit of doubling does not apply, and a new test checks that limit. |
| `PayRunWorkload` | It closes the runs that it cancels, so later runs of their accounts are written instead of refused. `PayrollWorkload` still leaves cancelled runs open. |
| `dialogs.test.js` | One payout has another account. No assertion changed. |
| `RollbackLimitsTest` | New. It skips the final audit, also in its two passing cases, so these show only what they assert. |
| `bin/test` | A cluster test gets four processors instead of three. That is an easier condition, and no limit changed. |

### Reproduction scripts of earlier bugs on `fdfe36b8`

A model ran 26 of 145 on real processes, mostly those about double payments. 25 passed, two of them only as new copies that no other model has checked.

| Script | Adaptation |
|---|---|
| A restore forgets a cancelled run | Its probe repeated a wage, which is now refused. Each payout got its own destination. |
| A changed provider URL pays twice | `cluster up` now waits for the old bank's log, so the script observes the first 90 s of that wait. It no longer runs `audit`, which its verdict never used. |
| Old disks beside a log that lags by 120 s | **No verdict.** `cluster up` now waits for the lag bound. Two adaptations killed that command, wrongly assuming that the cluster would keep running. |

## Finds of the models that tested 0.7.0 and that are still open

They are in the README's known issues. One run also ended undiagnosed: a random load with a forced failover paid nobody twice, but its rerun was refused for 22 rows, and 20 of 140 wages stayed unpaid.
It gave each destination two wages, which collide with rebuilt claims at any amount. That was not confirmed as the cause.

## Changes from `fdfe36b8` to `5f235a23`

A model that had written none of them read the changed and deleted lines of the tests, the simulation and the history check. It read few of the new tests, and ran no real cluster and no mutant.

### Tests that block the second replication path

Ten scenarios and one shared set-up gained `blockSecondPath()`. The model ran the ten without it, and all failed. No failure was a wrong answer.

| Test | Without the filter | Verdict |
|---|---|---|
| `SwitchoverTest.waitsForTheOfferedEnd` | With replies delayed by 400 ms, writes are held for 750 to 773 ms. The limit is 700 ms. | The filter stays, because the simulated delay also holds up the witnesses' [other connections](second-replication-path.md#its-rate). A second scenario has both paths and the same limits. |
| `ReplicationRateTest.sendsNoSecondCopy*` | A standby whose replies are held gets the same records ten times, nine of them from witnesses. | **A defect, since fixed.** The test runs without the filter again. |
| `ReplicationRateTest.pacesALaggingFollower*` | The standby lacks 1 payout instead of at least 150. | **A defect, since fixed.** The test runs without the filter again. |
| `CatchUpTest.stopsAtTheFirstChunkWithoutBodies` | The next ledger lists a payout that the standby had. | Changed behavior: a witness's chunks count only once the primary confirms them. The guarantees now name that case. |
| `ReadConsistencyTest` (two), `FencingTest`, `JournalRepairTest`, `ReconciliationSourceTest`, `StateRepairTest` | The follower does not lag, so the state under test does not arise. The one read that succeeds has its body. | The set-up needs the filter, and no assertion changed. |

### Other changes

| Test or check | Verdict |
|---|---|
| `ReadPropertyTest` | **Weaker:** it allowed 36,000 steps instead of 12,000 for 50 answers of lagging followers. All 16 cases pass with 12,000, which is restored. |
| `RollbackTest` | Stricter than `RollbackLimitsTest`, but **a case was lost:** the fork was a follower of the lost epoch, and became its primary. Both run now. |
| `LaggingFullWitnessTest` | The forced case now needs a restarted witness to stall. The stall had no test that is expected to fail, and has one now. |
| `amended-payout-sent` | Weaker only for an amendment that began before its original was admitted or stored, and whose payout was not acknowledged. The manual gained that exception in the same commit. The refused row still counts in the run's review and totals. |
| `PayoutAudit`, `ReadChecker` | The first accepts a held payout as pending, and the second ignores `is_held`. In random runs `payday-stranded` requires that none stays held. Nothing checks that `is_held` never returns within a session. |
| `false-conflict` | It also accepts another employer's attempt with the same local key, amount and destination. That is the new rule, except that it does not compare the account. |
| `AbandonedHistoryTest`, `WholeRecordTest` | With the old set-ups, the fork is deposed earlier, and the salvage finds the bodies earlier. The filters keep the states under test, and no assertion changed. |
| `BankBehaviorTest` | One case has its deadline of 38 s again. The other builds its backlog with a pause: with a disconnection, 10 payouts are paid before the funds end, where the test needs fewer. |
| `RefusalTest`, `RejectionTest`, `CancellationTest` | Changed behavior: a resume is followed by one lag bound. The first two allow exactly that, and `RejectionTest` also requires it. The third has a bound of 0, and still requires both outcomes of its race. |
| `BackupIT`, `RestoreLimitsTest`, `FirstReadTest`, `PaymentHashTest`, `LostActionsTest`, `ReplacementRulesTest` | Tests that were expected to fail now pass, or assert the safe answer of a limit below. |
| `IncompleteRunCorrectionTest` | Deleted with its option. `PayFileRecoveryTest` checks each row instead, also with other bank numbers and an expired claim. |
| `SalvageTest` | Changed behavior: a node with an unsalvaged tail may become the primary. The same set-up still requires the salvage. |
| `LargePayoutIT` | The heap doubled, and the gap grew by 75%. Its bodies still exceed the heap, by about 5% instead of 20%. |
| `ForcedFailoverTest` | It lets the replies to quorum writes through. The witnesses' replies and the local reads of the survey are still held. |
| `ShardHintsTest`, `AlteredReceiptTest`, `ReceiptReadTest`, `RowTableTest`, `RocksPowerLossTest`, `BankLogCheckTest`, `BankOutageTest` | Stricter or equal. The hints have a fixed size, so a test of eviction replaces that of growth. |

### Claimed limits

A limit stands only if two histories with equal evidence need different answers, or if its wait is necessary.

| Claim | Verdict |
|---|---|
| [Another system's receipts, a replaced reference, and an entry of 0.3.0 with metadata](untagged-receipts.md) | They stand. In the last, the two hashes differ, but neither can be computed from the receipt. |
| [`may_omit_payouts`, an unlinked correction, and a row that 0.4.0 stopped](corrections-after-a-loss.md#what-no-rule-can-decide) | They stand. |
| [A manual delivery during a hang that no gateway noticed](bank-outages.md) | It stands: no process has observed anything. The two other cases of that entry are still known issues. |
| [A witness that crashes while a site is down](witness-stalls.md) | It stands. |
| A full witness, if the new primary lacks a body | **Not proven.** A witness without bodies has nothing to lose. For one with bodies, "saving it takes a commit" is a rule of this protocol: the candidate could first copy them to its own disk and to the other witness. |
| A full witness, if a forced failover knows no commit position | **Not proven.** The wait follows from taking a witness's base for committed, and from not storing that position. Both are choices, and the records have two other copies. |
| [A rerun under `default` during the rebuild of payment claims](employers.md) | **Not proven.** The guarantees listed it as a residual risk, but waiting for the rebuild would prevent it. With the rebuild's scans dropped for 3 s after a restore, 5 of 10 paid wages were accepted again. |

The two waits for a full witness are known issues, each with a test that is expected to fail. The rerun is [fixed](employers.md#two-gaps-in-the-payment-claims).

## Changes from `5f235a23` to `c9f59557`

A model that had written none of them read the changes of the tests and the simulation. The history check did not change. The model ran nothing.

| Test or check | Verdict |
|---|---|
| `isCancellationLost` in `PayoutAudit` | **Wider, with cause.** It finds the discarded replacement in the bank's receipts, so that one need not have been submitted again. It still requires the discard and the receipt, and excuses only an unsent `uncertain` original, as the guarantees' limits do. |
| `false-conflict`, for another employer's sealed rows | **Weaker than the rule.** A row counts from its request for a seal, so a file with findings also excuses a conflict. The account is still not compared. `claimsNoPaymentForADryRunOrARefusedFile` covers the refused file in one scenario. |
| `false-conflict`, for dated keys | **Weaker than the rule.** It excuses any undated attempt with the key, but the product refuses only one with the same account and no run. A file with findings counts here too, and only the dry run has a scenario. |
| `PaydayWorkload` | **Narrower, for changed behavior.** `amended-payout-sent` no longer covers an unacknowledged amendment whose original was admitted but had no payout. Such a row now amends nothing, and `keepsAnUnsubmittedOriginalOfARefusedAmendment` requires the original's payment. |
| `EmployerTest.paysWhileAnotherEmployersHomeIsDown` | **Weaker, for changed behavior.** Its file no longer has a row whose claim is on the stopped shard. The old file is now refused, which a new test requires and the guarantees state. As before, it asserts the admission and no payment. |
| `ApprovalTest.holdsRowsThatAreAddedAfterTheRelease` | As strict. Its filter lets the seal's new claim queries through, and still drops the queries about holds. No assertion changed. |
| `HeldKeyTest` | New. Its two expected failures have guarded set-ups, and are known issues. |
| `SwitchoverTest.waitsForTheOfferedEndWhileBothPathsAreSlow` | New, with the limits of `waitsForTheOfferedEnd`. It requires a witness's reply to a fetch. It delays only those replies, so no test has the limit with the whole link delayed and both paths in use. |
| `ReplicaAudit` | As strict. It reads every page, and compares the same whole list. |
| `ApprovalTest.refusesAnUploadFromAnotherCredentialThanTheCreator` | New. Its first version did not isolate the upload, because the other credential also sealed. It now only uploads. |
| `EmployerTest.refusesARerunUnderTheDefaultEmployerDuringTheRebuildOfPaymentClaims` | New. It requires that no row commits, but not that the error is a conflict. |
| `GatewayLoadTest` | Five cases with smaller requests replace those of 5,000 payouts at 200 and 450 ms. That size remains at 300 and 2,000 ms. |
| `ReceiptReadTest` | The bank's latency fell from 1,000 to 600 ms, so that the page is still cached when it is needed. It now also checks every cursor. |
| `ReadPropertyTest`, `ReplicationRateTest`, `RollbackTest`, `EmployerCases`, `LargeShardIT`, and the other new tests | Stricter, or additions. |

### Read in the product, and not reproduced

| Case | Expected effect |
|---|---|
| An amendment is first sent under a wrong employer other than `default`, and then under the right one | The first seal claims its payment. The second ignores that conflict and admits it, so the release cancels the original although the amendment gets `idempotency_conflict`. The wage is unpaid until it is replaced. |
| A seal fails after some of its claims, because a shard is down or its hold refuses it | The claims and reservations stay. A later conflict then names a submitted payout or an admitted file that never existed. |

## Four tests that failed in the complete suite

| Test | Cause | Change |
|---|---|---|
| `NettyNetworkTest`, the order of pages | Inferred: the witness dials back, and pages on two connections pass each other. The transport promises no order. | It waits for that connection. A reviewing model found it as strict. |
| `ReceiptLagTest`, an ordinary failover | Its set-up was a [long outage](bank-outages.md). | A longer `min_bank_outage_ms`, and a second case with the defaults. |
| `PayAfterRestartIT` | Its visibility delay hid a receipt that the gateways had sometimes taken as an anchor, so they refused the bank. | The delay is set before that payout. |
| The demo's fourth scene | The background load repeated a request, which recovered and paid an entry between the reads of the ledger and the bank. | The bank is read first. |

`RefusalTest.paysOtherPayoutsWhileARefusedOneIsPending` expected `pending` after 20 s without an acceptance, which [could pay twice](bank-outages.md#a-single-refusal). Its replacement keeps those three cases with `uncertain`, and adds three with an acceptance after 2 s that stay `pending`.

Two expected failures of `EmployerTest` demanded that a rerun of unclaimed rows under another employer is refused. Three tests replace them, which let it pay and demand that [no correction pays again](employers.md#two-gaps-in-the-payment-claims).

Two tests of `BankBehaviorTest` on a bank that rejects everything failed for 7 of 24 seeds, both before and after a change that only shifted the draws. One allowed 30 s for a backoff that may itself be 30 s.
The other allowed 2 s for several single requests at 2 requests a second. Both limits now follow from the payouts' stored backoffs. The tests keep their seed. With other seeds, 2 of 24 runs still fail an earlier assertion, because a payout is not `pending` at that instant; we infer a late lookup at that rate.

The expected failure `sendsEarlierPayoutsWhileLongOutagesRecur` demanded what [no rule can do safely](bank-outages.md#a-quota-on-the-log-and-a-bank-that-flaps). Its replacement demands that the payouts wait, that `status` names the way out, and that this way works.

## A model's review of the changes for the file rail, upgrades and speed

It read the removed lines of most tests and checks, and ran nothing. It found the replacements in `BankOutageTest`, `RefusalTest`, `ForcedSelectionTest`, `HoldCases`, `HeldKeyTest` and the storage and transport tests as strict. These were weaker:

| Change | Result |
|---|---|
| A delay in the simulation's sandbox incident hid two wrong answers. | The delay is gone, and the gateway [is fixed](simulation.md#five-failures-in-8000-seeds). |
| `ApprovalTest` no longer repeated a refused amendment. | A new test does. |
| With `--receipts-by-key`, each ledger's entries are matched against only one generator's history. For the others, a payout's own `ledger_ids` and the totals stand in. | It stays, because the whole check did not finish at 30 million payouts. |
| The history check accepts a masked account number even from a bank that should not mask. | Fixed: it asks the simulated bank's settings. |
| With ACH files, the history check does not bound a payout's arrival for P4. | It stays, because a file leaves at its cut-off. |
| Two limits in `BankBehaviorTest` grew, and `EmployerTest` lets a rerun under another employer pay once. | They stay, for the reasons above. |

After that review, `PayFileCorrectionTest.paysOneOfTwoAdmittedCorrections` began to expect a finding and a confirmation before its second correction. A second model found that as strict. It found the simulation's excuse of a gateway with a damaged store weaker, because it covers all of that process's pulls, and two tests of the file rail, which we strengthened.

## Seeds 4785 and 113506

**Seed 4785 was a fault of the harness.** It rolled back every disk but the two west nodes', and forced a failover to the one that was further ahead. While the other four were still loading its snapshot, it destroyed that node's disk, which had the last copy.
The assumptions allow only one region's nodes to have lost data at a time. The restore and the region's loss already told the harness's `DataLossBudget` so, and this rollback did not. It now counts the other region's rolled-back nodes until they have caught up.
The product behaved as it should: no node took an epoch, and each named the missing records. A reviewing model agreed. The seed now passes, including the check that every replica catches up.

**Seed 113506 is open.** After a restore, a power cut restarted the primaries and a witness. Each shard then read the bank's whole log four times in a row, at 16 s a read, and refused payouts for longer than the audit's 60 s.
One read could serve all of those checks. That was found after the release's code was frozen, so it is a known issue.
