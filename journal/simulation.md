# Deterministic simulation

## Problem and design

The promises break only in rare orders of events, which real processes reach too slowly and cannot replay.

- **What the checks trust.** They could have read each node's state, or replayed the log through the production state
  machine. Either would share its defects. They rebuild the committed log from the log stores and the messages, and
  interpret it with a separate, smaller model. Only the final comparison of replicas opens a node's state.
- **Mechanism checks beside outcome checks.** A commit on one witness loses data only after two more faults. Checking the
  quorum at each commit makes that mutant fail in the first second of any run.
- **A subset of the faults for each seed.** With all faults in every run, a gateway crash would always excuse an
  uncertain payout.
- **Cost.** A seed is about 23 simulated seconds and 65,000 events, and took 0.15 to 0.18 s of CPU on a 32-core AMD EPYC.

## Runs

| Code | Seeds | Result |
|---|---|---|
| `f77d0d5` | 1,500 | 3 failures; the one that was traced was a defect of the harness |
| With replayed packets, link faults and small witnesses | 3,000 | 27 failures: bugs 1 to 3, and the harness |
| `f801101` | about 11,000 | 11 failures: bugs 6 and 7, and the harness |
| `6702869` | 102,000 (643 simulated hours, 6.6 billion events) | 19 failures: bugs 8 and 9, and the harness |
| `1a0b7f0`, with all nine fixes | 22,000 (seeds 78,000 to 99,999) | 1 failure, a defect of the harness; that seed passes since its correction |
| `962344e`, with the fix of bug 10 | 3,000 forced failovers | No failure |
| `831f387` | 12,000 (from seed 240,000) | No failure |
| `57755db` | 14,000 (from seed 260,000) | No failure |
| With invalid receipts | 1,500 forced failovers | 2 failures: contradictions in the wrong ledger ([forced-failover.md](forced-failover.md)) |
| `e0134b4` | 7,000 (from seed 320,000) | 1 failure: bug 11 |
| `1fd65a6`, with chains of replacements | 5,000 (from seed 400,000) | 1 failure: a lost claim of a replaced key ([forced-failover.md](forced-failover.md#a-lost-chain-of-replacements)) |
| `5d05e9b`, with that fix | 5,000 (from seed 410,000) | No failure |
| `e2725ac` | 100,200 (from seed 500,000; 662 simulated hours, 7.1 billion events) | 4 failures: bugs 12 to 14 |
| `019e8cf`, with the fixes of bugs 13 and 14 | 20,000 (from seed 700,000) | 1 failure: [a check that was too strict](#a-body-that-was-never-committed) |
| `6029b31`, with all 14 fixes | 100,000 (from seed 0; 660 simulated hours, 7.1 billion events) | 4 failures: [bugs 15 and 16, and the harness](#the-four-failures-of-release-020) |
| `106b44a`, with the fixes of bugs 15 and 16 | 100,000 (from seed 1,000,000) | No failure |
| `40e06db`, with bounded node logs | About 50,000 (from seed 2,000,000) | 6 failures of one [new bug](witnesses.md#the-heap-of-the-chunk-index) |
| `2e6c8bd`, release 0.3.0 | 100,000 (from seed 0; 662 simulated hours, 7.2 billion events) | No failure |
| The same code | 100,000 (from seed 3,000,000) | 1 failure, [a defect of the harness](#a-spare-witness-that-was-never-admitted) |
| `50faca4`, with its correction | The 10,000 forced seeds below 100,000 | No failure |

On `6bf7dbb`, three ranges of 33,400 seeds were each stopped after 200 s, so their count is unknown. They printed one
failure, seed 47035, which is bug 10.
No run showed a second arrival at the bank, a send by a fenced primary, or a read outside its token or budget. Bugs 4, 6,
8 and 10 to 13 could lose or corrupt data.

The run on `1a0b7f0` had 5.3 million payouts, 41,114 promotions with a gap, 3,614 forced failovers, 29,924 completed snapshots,
2,708 truncated witness tails and 29,683 abandoned batches. The rarest path that it counted, a contradiction after a
forced failover, was reached by 14 seeds.

## Bugs found

A seed reproduces its bug only on the code of its run. Each test failed before its fix.

| | Seed | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | 2162 | Witnesses had trimmed to different bases. The detector saw a log that reached its own, the candidacy selected another, and candidates failed forever. | The selected evidence reaches back as far as any sealed log. | `copiesTheGapFromWitnessesThatHaveTrimmedDifferentAmounts` |
| 2 | 267 | After a failover, full witnesses could trim only once recovered bodies were committed, and refused to store them. | The primary refuses client writes, and may overfill with the rest. | `completesAFailoverOnFullWitnesses` |
| 3 | 660 | A duplicate of a write committed after the client was told that it was rejected and not committed. | A write names its epoch, and the primary repeats its last 10,000 rejections. | `neverCommitsADuplicateOfARejectedReplacement` |
| 4 | Found by reading | Both nodes of a region discarded their state for a snapshot at once, although the witnesses had trimmed on their word. Losing the other region then lost the shard. | A region's most advanced node reloads last. | `keepsOneCopyInARegionWhileItsNodesLoadSnapshots` |
| 5 | Scripted test | Reachable sources that failed to serve bodies were retried in turn forever, so the ledger was never reconciled. | Reconciliation goes on after two failures in a row. The search continues. | `signsOffAlthoughReachableSourcesKeepFailingToServeBodies` |
| 6 | 430, 6127 | A repeated first read created a second snapshot under the same ID. The follower joined pages of both, and its state was corrupt. | The server gives each snapshot its own ID. | `neverJoinsThePagesOfTwoSnapshots` |
| 7 | 2807, 9657 | A witness was reset only after a search for bodies, which needed commits, which needed that witness. | An empty witness is reset at once, and any other after 10 s without a commit. | `resetsAWitnessThatCommitsNeedBeforeItsBodiesAreSearched` |
| 8 | 21461, 100030 | Without a primary, a node reloaded from a peer, and discarded the last copy of a body or its region's last copy of the log. The fix of bug 4 had missed this path. | Only a primary starts a reload. | `keepsTheLastCopyOfABodyUntilAPrimaryHasSearchedIt` |
| 9 | 29002 | A follower reported a new epoch with the old primary's name. Routers kept that pair, and refused writes for the whole epoch. | A follower names a primary only for the epoch that it announced. | `neverReportsAnOldPrimaryUnderANewEpoch` |
| 10 | 47035 | A witness with the last copy of a body was unreachable for a whole epoch, and fell behind the next primary's log base. The epoch start needed it, so it was reset after 1 s, and the search then read an empty range. | A reset detaches the old log, which serves bodies until it is trimmed. This replaces the fix of bug 7. | `keepsTheLastCopyOfABodyOnAWitnessThatAnEpochStartResets`, `keepsTheLastCopyOfABodyThroughTwoResetsAndAPowerCut` |
| 11 | 326848 | Both wiped nodes of west had stored every row of a snapshot, and east died before the empty final page. They timed out and cleared their complete copies, the last of the shard. | A load ends at the header row. | `keepsASnapshotWhoseSourceIsLostAfterTheLastRow` |
| 12 | 553300, 586458 | A failed candidate replaced its bodiless copy of the gap with the original chunks, flushed its state, and lost power before the log's fsync. Its restart marked the old copy committed. No epoch start covered that copy, so a follower that fetched it lacked the bodies and never served reads again. | A restart trims the log to the applied position if an applied chunk after the log's commit mark has no bodies. | `servesNoStaleCopyOfAGapAfterAPowerCutLosesItsReplacement` |
| 13 | 503825 | A node came back empty, was searched for bodies, and then came back with a backup that had the last copy of one. It counted as searched, and was told to load a snapshot. A witness would likewise have trimmed. | A search counts for one incarnation of its source. A witness trims only for a primary that knows its incarnation. | `searchesANodeAgainThatReturnsWithItsBackup`, `searchesAWitnessAgainThatReturnsWithItsBackup` |
| 14 | 544548 | Witnesses trimmed on the word of a primary that had fsynced the records, but not their commit. It crashed, and the other region's copy was lost. Every node then seemed to be behind the evidence, and none stood. | A node commits its own records up to the witnesses' base. | `promotesANodeThatHasTheTrimmedRecordsButNotTheirCommit` |

The first fix of bug 5 went on once every source had failed. With six sources that took 42 s, and its test still failed.

Bug 10 was a cycle: a search needs a commit, the commit needs the witness, and the witness needs a reset. Bug 7's fix had
broken the cycle with two timeouts, after which the bodies were given up. The options were:

| Option | Verdict |
|---|---|
| Longer timeouts | The same loss, after a longer outage. |
| The primary reads the bodies into memory before the reset | A crash before their commit loses them, and before its epoch start is applied it does not know which it needs. |
| The witness copies its bodies aside | Up to hundreds of megabytes on the event loop that all its shards share. |
| The witness continues in another log of the same journal | Chosen. It copies nothing, and the trim position already says when the old log may go. |

It also removed code: the primary no longer decides when a witness may be reset, and an epoch start or a commit that needs
such a witness no longer waits 1 s or 10 s.

Two limits remain. A region with one reachable node has no copy while that node loads a snapshot. A witness that is reset
starts at the primary's log base, which after a reload can lie beyond the other region's position; if that happens to
both surviving witnesses, losing the primary's region needs a forced failover. Both were data loss, and were [fixed later](witnesses.md#a-witness-behind-the-primarys-base).

## Corrections of the harness

Each was a failure that the design allows, or a wrong observation. No timeout, seed or workload was changed.

| Seed | Defect | Correction |
|---|---|---|
| 23, 9 | The model counted a repeated recovered body, and missed the entries of a forced ledger. | Both are modelled. |
| 1233 | The audit's probe went to a pull of a gateway that had crashed, which is rightly uncertain. | In that case alone, another probe is sent within the same deadline. |
| 1616 | A corrupted disk came back as an old image, and its detection was taken for a defect. | The mark of corruption belongs to the disk. |
| 1129 | A second coordinator lost its disk before the first had recovered. | The loss of east counts against the limit. |
| 1708, 2099 | Small witnesses filled up after a region was lost for good. | The operator declares the region lost, as documented. |
| 2378, 16878 | A site was destroyed before a wiped witness was readmitted. | The audit now also requires every witness to be readmitted. |
| 44938 | Bodies that a restart made durable were not counted as a copy. | They are, and the two copies must be on different machines. |
| 82367 | A paused router carried out an orderly stop after the faults had ended. | The audit begins once all stops have ended. |

One scripted test expected a sealed primary to refuse a write, but that node had rightly won a third epoch. The test now
stops the coordinators first.

A review by another model found one of these corrections weaker than the test it replaced. Since `3cbea77`, the loss of east in a
forced run recorded three witnesses that no primary would ever readmit. They conflicted with each other, and any conflict
refused any request, so every later disk loss in that run became a power cut. The retired witnesses are now left out, and
only conflicts with the requested machines count. 3,000 forced seeds then found nothing. Such a loss is still rare (2 in 20
replayed seeds), because half of the runs have no second fault phase and west holds the only copy of each shard.

The audit changed twice with it. It excused a receipt for other content than the payout's if a forced failover had discarded
that key, and so hid a bug ([forced-failover.md](forced-failover.md)); that excuse is gone. It did not accept as uncertain a
payout whose cancellation a forced failover lost, although the design requires that. It now does if the bank has a receipt
for a discarded replacement. It does not take the system's own contradiction record as the cause, which would let any false
contradiction excuse itself. A discarded payout whose receipt is invalid may be missing, but every forced
ledger must have had a contradiction for that receipt before its sign-off, and the model counts a sign-off only once the
contradictions are settled.

Three in ten forced runs now build chains of replacements in the unknown range, and the bank checks that no payout is sent
after a replacement of it has arrived. The audit accepts an uncertain payout of an account with a lost chain, which it derives
from the bank's log and the discarded records. With that workload, 9 of 500 forced seeds (489, 719, 729 and six more) failed
`shard-does-not-pay`. In the two that were traced, the probe belonged to a withheld account, which must not be paid. The probe now
avoids accounts with a lost chain; its deadline is the same.

With the contradiction for a receipt without a payout removed from the server, 14 of 50 forced seeds fail
`invalid-receipt-without-contradiction`, and one more gets a second arrival.

The review of `3cbea77` also found that `2be8c4b` dropped the cross-run read checks of `bench --resume`. A resumed run now keeps each
payout's newest observation. Two resumed runs in a row passed on a local cluster. Resuming a run that had been continued already
reused its keys, and the check reported 1,426 conflicts as violations; the command now refuses that, and a history of another cluster.

## Review of the test changes from `d4f1ca1` to `e2725ac`

Another model read each change and planted faults in the server. A count is the failing seeds of
`tools/simulate --first-seed 9 --stride 10 --count 80`, before and after the corrections below.

| Change | Planted fault | Result | Verdict |
|---|---|---|---|
| `unansweredOperatorActionIsUnknownAndIsNotResent` counts actions, not all requests | The router resends actions | Fails, with 5 actions | As strict |
| The probe avoids accounts with a lost chain | One withheld account stops every account of its shard | 17 `shard-does-not-pay` | As strict: another account probes the same shard, within the same deadline |
| An account with a lost chain may be uncertain | Every restored replacement withholds its account | 0, now 2 `account-withheld-without-cause` | Too wide; corrected |
| The same | A contradiction names no account | 0, now 17 `account-not-withheld` | Not checked before |
| `replaced-payout-sent` lets another account use a key that no receipt names | A withheld account is paid | Both scripted tests of lost chains fail that check | As strict for the replaced payout's account |
| The simulated operator names the keys of invalid receipts | An invalid receipt does not withhold its key | 1, now 4 `second-arrival` | Weaker; corrected |

The excuse for an uncertain payout also covered accounts that are not withheld, for example when the replacement's receipt is
invalid, and nothing checked which accounts a shard withholds. `WithheldAccountAudit` now derives an upper and a lower bound from
the restored and the discarded payouts, and only a withheld account within them is excused. The bounds differ when the replaced
payout is restored first from its own receipt. The simulated operator named readable keys too, which hid a shard that does not
withhold them itself. It now names only unreadable and replaced keys. Seeds 0 to 499 and 2,000 forced seeds from 509 pass.

Another account's use of a key that survived still fails `payout-without-claim` or `second-record`; that was read, not planted.
Two limits remain. The 80 random seeds do not notice that a withheld account is paid, with or without the narrower
`replaced-payout-sent`, so the scripted tests alone cover that. The bank knows a chain only through the replacements that a gateway wrote.

No other change removes an assertion about existing code. `ReceiptReadTest` lost a parameter together with the field that it set.
`HttpApiIT` now uses the short-run settings, whose failure timeout is 5 s on at most 4 processors; its assertions are the same.

`066b6bf` raises `body_timeout_ms` in `HttpApiIT`, and is as strict: with a primary that sends every body to all witnesses, the
incident test fails with 1,726 recovered entries. That fault also fails `IncidentIT`, which expects 2,500 lost bodies. A slow
witness would do the same, so that test now raises the timeout too, with the same assertions.

## Mutation check

`tools/check-mutations` on `1fd65a6`. `tools/mutations.toml` has the edits. At first `abandon-on-query` survived the
scripted tests and failed only the random seeds, because the next epoch's floor also stopped the late handover. Its test
now holds that back.

`4496305` rewrote the third edit of that mutant for the new `PipelineDepth`. The edit lets the gateway pull from a new primary
while the old pull is open. It now gives a depth of 3 where it gave 2, which could have made the mutant easier to catch. Another model ran the scripted tests on three variants, and found it **as strict as before**:

| Variant | Result |
|---|---|
| The mutant as it is | `neverSendsAHandoverThatArrivesAfterItsBatchWasAttestedUnsent` alone fails, with `send-after-promotion` |
| The same with a depth of exactly 2 | The same test and violation |
| The depth of 3 alone, with every safety rule in place | No test fails |

| Removed rule | Failing tests | The first of them |
|---|---|---|
| commit-quorum | 106 | FencingTest.doesNotRejoinAnOldEpochWhenASitesWitnessAndCoordinatorBothRollBack, FencingTest.failsOverFromAPrimaryThatCanSendButNotReceive, FencingTest.failsOverFromAPrimaryThatWakesRepeatedlyAndCompletesNoHeartbeat |
| witness-fsync | 23 | ForcedFailoverTest.doesNotResendAPayoutWhoseBatchLiesInTheUnknownRange, ForcedFailoverTest.doesNotResendAPayoutWithAnInvalidReceiptOnAnyShard, ForcedFailoverTest.doesNotRestoreAbandonedRecordsFromANodeThatWasAheadOfTheFork |
| unchanged | 0 | none, as expected |
| seal | 9 | FencingTest.doesNotRejoinAnOldEpochWhenASitesWitnessAndCoordinatorBothRollBack, FencingTest.neitherAcknowledgesNorSendsAfterAPauseAcrossThePromotion, FencingTest.refusesAnOldEpochBeforeTheNewOneHasAppendedAnything |
| readmission | 6 | FencingTest.letsOneCandidateUseAnEpochThatWasIssuedTwice, FencingTest.relearnsAForgottenSealFromTheCoordinators, WitnessQuorumTest.doesNotCountTheDenialOfAWipedWitness |
| readmission-log-end | 1 | WitnessQuorumTest.readmitsAWitnessOnlyAfterRefillingItToTheLogEnd |
| readmission-incarnation | 1 | WitnessQuorumTest.ignoresAReadmissionThatWasMeantForAnEarlierIncarnation |
| epoch-adoption | 1 | FencingTest.relearnsAForgottenSealFromTheCoordinators |
| replay-point-match | 1 | GapLedgerTest.doesNotApplyItsOwnUncommittedRecordInPlaceOfALaterEpochs |
| gateway-floor | 1 | SendingTest.doesNotAttestASentBatchThatItHasForgotten |
| sign-off-gate | 23 | FencingTest.takesANewEpochWhenAStalePrimaryReturnsAfterItsSuccessorStopped, ForcedFailoverTest.doesNotResendAPayoutWhoseBatchLiesInTheUnknownRange, ForcedFailoverTest.doesNotResendAPayoutWithAnInvalidReceiptOnAnyShard |
| abandon-on-query | 1 | SendingTest.neverSendsAHandoverThatArrivesAfterItsBatchWasAttestedUnsent |
| freshness-confirmation | 1 | ReadConsistencyTest.provesNoFreshnessWhenIsolatedWithItsWitnessAndReplicas |
| token-epoch | 3 | ForcedFailoverTest.doesNotRestoreAbandonedRecordsFromANodeThatWasAheadOfTheFork, ForcedFailoverTest.reportsExactlyTheTokensAfterTheForkAsLost, ReadConsistencyTest.failsATokenForARecordThatWasNeverCommitted |
| trim-rule | 4 | GapLedgerTest.keepsEvidenceUntilEachRegionHasTheLog, GapLedgerTest.keepsEvidenceWhenAWithdrawnDeclarationOfALostRegionArrivesLate, WitnessQuorumTest.copiesTheGapFromWitnessesThatHaveTrimmedDifferentAmounts |
| bodiless-reads | 1 | ReadConsistencyTest.showsNoPayoutWithoutItsBodyWhileFollowersReplayTheGap |
| no-guessing | 10 | ForcedFailoverTest.doesNotSendAResubmittedPayoutThatWasLostWithItsCancellationAndHasAPaidReplacement, ForcedFailoverTest.doesNotSendTheFirstPayoutOfAChainWhoseCancellationsLieInTheUnknownRange, ForcedFailoverTest.doesNotSendTheResubmittedFirstPayoutOfALostChain |
| reset-keeps-bodies | 2 | WitnessQuorumTest.keepsTheLastCopyOfABodyOnAWitnessThatAnEpochStartResets, WitnessQuorumTest.keepsTheLastCopyOfABodyThroughTwoResetsAndAPowerCut |
| forced-write-gate | 2 | ForcedFailoverTest.refusesOtherContentInFlightForAKeyThatWasPaidInTheUnknownRange, ForcedFailoverTest.replaysAWriteInFlightWhoseOriginalWasPaidInTheUnknownRange |
| withheld-key | 3 | ForcedFailoverTest.paysAWithheldAccountAgainAfterItsReleaseExceptForTheNamedKeys, ForcedFailoverTest.signsOffAfterInvalidReceiptsAreSettledAndNeverResendsTheirKeys, ForcedFailoverTest.staysBlockedUntilAnOperatorNamesThePayoutsOfReceiptsWithoutAKey |
| invalid-receipt-on-every-shard | 1 | ForcedFailoverTest.doesNotResendAPayoutWithAnInvalidReceiptOnAnyShard |
| speculation-bodies | 1 | SpeculationTest.discardsTheCopyWhenTheSameRecordsArriveWithTheirBodies |
| keys-before-sign-off | 2 | ForcedFailoverTest.staysBlockedUntilAnOperatorNamesThePayoutThatAnInvalidReceiptReplaces, ForcedFailoverTest.staysBlockedUntilAnOperatorNamesThePayoutsOfReceiptsWithoutAKey |
| withheld-account | 2 | ForcedFailoverTest.doesNotSendTheFirstPayoutOfAChainWhoseCancellationsLieInTheUnknownRange, ForcedFailoverTest.doesNotSendTheResubmittedFirstPayoutOfALostChain |
| outbox-action-order | 3 | SendingTest.keepsTheOutboxOpenWhenAnEarlierPauseArrivesLate, SendingTest.keepsTheOutboxPausedWhenAnEarlierResumeArrivesLate, SendingTest.refusesALateResumeBehindAPauseThatIsNotCommittedYet |
| site-declaration-order | 1 | GapLedgerTest.keepsEvidenceWhenAWithdrawnDeclarationOfALostRegionArrivesLate |

## A body that was never committed

In seed 711181 a restarted primary sealed two witnesses that lacked its uncommitted tail, and archived that tail. A second
candidate then selected the tail from the third witness, so that its payouts became `unresolved` entries. The check required
their bodies, because the first node had once fsynced them.

Searching the archives was considered. It would not make the rule true, because a witness cuts such a tail too, and keeps no
archive. Such a payout was never acknowledged, so its client sends it again. The check now excuses a disk only if its log cut
the chunk off while the chunk was uncommitted, and only until it stores the bodies again.

Another model agreed that the old check was wrong for that seed, but found the replacement too wide. With a candidate that cuts off
its whole uncommitted tail, 14 of seeds 0 to 1,199 failed the old check, and 1 of those the new one (5 if a quorum's acceptance ends the
excuse). The excuse now also needs an unacknowledged payout and a later epoch that started at or before the chunk: all 14 fail, and 711181 passes.

Reading found no safety fault in `b624140` or `6f1027e`, and no weaker assertion in `6ac8d17` or `4d3417c`. On `8dd2844`, all 25 mutants are caught.
Two other planted faults pass every scripted test and 400 seeds, even with the old check, so these rules had no simulation test:
`LogFetcher.storeChunk` keeps its own copy with bodies, and `Primary.mayReload` waits for the search.

The two tests of bug 13 now also block the search for 3 s. With that, the node's test fails if `mayReload` ignores the search.
`ReconciliationSourceTest` now covers the other rule, which is the mutant `fetch-keeps-bodies`. Its first version passed with the
mutant, because a batch had fsynced the commit mark, so the test now asserts that the chunk is fetched again.

## The four failures of release 0.2.0

- **64202, bug 15.** West's nodes were at position 68. East's node-0-2 had a log that began at 89, became the primary, and reset the
  lagging west witness and the emptied central one to 89. East was destroyed 0.6 s later, with the last copies of 69 to 89.
  That breaks the rule that witnesses keep what a region lacks, and so P1. In **42103** the base, 113, came from a state that was flushed ahead of its log before a power cut.
  [witnesses.md](witnesses.md#a-witness-behind-the-primarys-base) has the options and the fix.
- **52770, bug 16.** Compaction advanced only with trims, and a full witness gets none ([log-storage.md](log-storage.md#a-full-witness-that-stayed-full)).
- **39659, a fault of the simulation.** After a forced failover at position 27, east's nodes returned with discarded records up
  to 56 and 63. `DataLossBudget` compared only positions, and took them for caught up with 31. It then let both nodes of west
  lose their disks, which left no copy of the shard, so no primary could confirm the fence. The system was right to stay down.
  The budget now also requires that the node's last record is not discarded, as `docs/simulation.md` had said.
  With only that change, the seed passes on 3dabdb0.

The run of 100,200 seeds on `e2725ac` had none of these. They were not shown to be older than the fixes of bugs 12 to 14, and
the fix of bug 12 also raises a log's base.

## More checks of mechanisms

Bug 15 failed only two of 100,000 seeds, because its outcome needs two resets and a region's loss within seconds. More
seeds would have been the wrong answer. Four more invariants are now checked at each step, so that the first of such faults is enough.

| Check | Planted fault | Failing seeds |
|---|---|---|
| `evidence-discarded-early` | Bug 15 | 6 of 1,000, against 2 of 100,000 by its outcome |
| `readmitted-without-record` | No readmission position | 22 of 2,000 |
| `seal-forgotten` | No epoch adoption | 2 of the same 2,000, which had both faults; the checks of outcomes failed 1 |
| `reported-records-lost` | A node installs an older snapshot | Only the scripted test reaches this |

The first draft of `seal-forgotten` failed 12 of 3,000 seeds on correct code. It took the answer to a status query for a seal,
and on a stuck disk that answer overtakes the replies to earlier appends.

## A follower that gets a body after its search

In seed 214133 (106b44a), a partition held the old primary's last fetch reply. The new primary searched that follower, whose log ended
at the replay point. The reply then arrived with the last copy of a body, and the entry stayed unresolved for good, because a
completed search was repeated only after a restart.

Dropping replies of an old epoch would satisfy the check, and lose the body. Instead a follower is searched again whenever its reported
position has advanced within the gap, while entries are unresolved. With only that change, the seed passes on 106b44a. One window remains:
a follower that is told to load a snapshot between such a reply and its next report, at most 200 ms and an fsync later. It was closed
afterwards: a fetch is told to reload only if it names the reported position.

## A forced failover that ran twice

In seed 222909 (106b44a), the forced epoch 6 had committed, but a stuck disk kept its primary from applying it. A duplicate of the request,
with `expected_epoch` 5, was therefore accepted. The node took epoch 7 as a forced one, and crashed. No witness had that epoch's records, so
the shard needed a third forced failover, which the simulated operator never sends. An operator's retry has the same effect as the duplicate.

A forced request had been exempt from cancellation by a newer epoch, because witnesses may show one that never committed. It is now
dropped once the node itself has committed a newer epoch. With only that change, the seed passes on 106b44a.

## A settled key that blocked the next failover

In seed 1659 (8e25df9), a forced ledger withheld keys whose receipts the provider served invalid, and was signed off. A switchover then
read the gateways' stores after its replay position, 407. One still had the valid receipts of the discarded batch at position 704. Each was
listed as a payout that the shard never committed, which paused the outbox until an operator would settle it a second time.

A stored receipt for a withheld key is no longer a contradiction. One from the provider still is: it may be a late receipt for a key that was
withheld only because a replacement named it. Skipping discarded batches by their epoch would need a change of the gateway's protocol, and would
lose the receipts that settle resubmitted payouts.

## Open: a diverged node whose last report is not discarded

In seed 250629 (ea7aa64), a forced failover had its replay position at 194. A node of the old region returned with 195 committed, but reported
194, which it had fsynced. It then archived its log and state as diverged, and caught up from the start. The check `reported-records-lost` excuses
that only if the reported record itself was discarded. No payout was seen to be lost, but the new primary had received the report of 194, and could
have trimmed on it. The node committed 195 only after that report, when it saw that the old witnesses had trimmed it, so no report could have warned the
primary. The primary now counts a follower only once it has a record of the last forced epoch. The check forgets a node's reports when it is
rightly told that it has diverged.

Before it, seeds 200,000 to 229,999 ran on 106b44a (214133 and 222909 failed), 230,000 to 247,999 on 04a3bb0, and 0 to 4,999 on ea7aa64 (none failed).

## A spare witness that was never admitted

In seed 3068599 a shard had no primary after its forced failover. One spare witness had filled up during its first copy, and was not
admitted yet. The primary lost power 274 ms after its promotion, and the fault budget then let a second spare lose its disk. Two
witnesses were empty, so the nodes were right to refuse a seal. The budget now counts each spare as empty until it is admitted.

Another model confirmed the diagnosis, and compared 4,500 forced seeds before and after. Of 86 losses of a spare's data, 85 are still
injected, and the missing one is that seed's.

## Foreign and damaged stores

These seeds failed in a run of 10,000 on `dfa52787`.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 1017, 7877, 8672, 9920 | A new cluster's first append names no history, because its epoch start is not committed. A late copy reached a witness that had since got another history's disk, and was handled. In all four, only the witness's promise kept it out of that log. | A witness that has a history refuses an append or a seal without one. Its answer shows the sender that history. | `appendsNoFirstEpochStartToARehearsalsDisk` |
| 1091, 4740, 8326 | A witness answered any message of another history with its status, also a witness's chunk page or status. The transport refuses that. | Only a node's append, seal or query gets that answer. | `answersNoChunkPageOfAnotherHistory` |
| 9316 | In evidence-only mode, the old primary lost its state, and its journal had the last copy of a body. It installed a snapshot at once, which archived the journal. A node with a damaged but usable state already waited for the primary's search. | A node without a state also reports, serves its log and waits. | `recoversTheLastBodiesFromANodeThatHasLostItsState` |
| 7775 | A witness's repaired segment looked truncated again at the next start, so it counted as empty while a second witness was destroyed. | The writer restores the size of a segment that was truncated while open. | `repairOfASegmentThatWasTruncatedWhileOpenSurvivesARestart` |

Seed 501251 (`000c39ec`) lost a body in a third way. A follower with a damaged state does not report, so it is not searched. It still fetched, and trimmed
its log as told, on the assumption that its state keeps the bodies. A snapshot then replaced that state. Waiting for a search before every installation was
the other option, but only a request to load a snapshot tells a follower that it was searched. The primary now sends no trim position to a follower that it
must still search. The test is `keepsTheLastBodiesInTheLogOfANodeThatRepairsItsState`. Its first version passed without the fix, because the node selected
the dead primary as its source, and so fetched nothing.

In seed 506982 (`d2b06318`), both the state and an applied chunk of one node were damaged. It installed a snapshot from before that chunk, took an epoch, and
stopped because it could not apply its log. It now refuses such a snapshot. The test, `installsNoSnapshotThatPrecedesADamagedAppliedChunk`, then found two more faults:

- The node trimmed its log through the damaged chunk, which left the earlier bodies only in the damaged state. It now trims no sooner than 5 s after a repair
  of its state. A primary that has not searched it by then still misses those bodies.
- Each search for bodies read a damaged row, and stopped the process. A repairing node now skips such rows (`servesABodySearchFromADamagedStateWithoutStopping`).

On `a4124162`, which lacks those fixes, seeds 36832, 65088 and 81672 stopped in the same way. In 60709 the node stayed a primary that could never apply its epoch start.
In 81398 the damage had already suspended the state, which then has no applied position, so the rule now also uses the written one. That case has no scripted test.

In seed 92598, a segment had invalid bytes, was truncated 8 bytes after a later valid entry, and had lost its successor's header. Its length was derived from
the first invalid byte, so the last hole was too small for a filler, and the repair threw. The length now follows the last valid entry
(`repairsADamagedSegmentThatIsTruncatedAtAnyOffsetBeforeALostHeader`).

## A sealed primary that commits last

In seed 1044 (`2c8236d6` with the store faults), the old primary got its last acknowledgements after its successor had committed the same
records. It committed them, and let the one unsealed witness trim them. Both regions had fsynced them, so that was right. But
`evidence-discarded-early` counted a commit only for the region of the first node to make it. It now also counts the commit of the process
that created the records, if its log store has completed their fsync. `trimsWhatASealedPrimaryCommitsAfterItsSuccessor` failed the old check.
The first guess, a refill that skips a witness's damaged chunk, was wrong: the corruption in that seed played no part.

## A version that was used twice

On `e4f7614f`, 3 of 900 seeds failed `version-reused` on a replacement. In the two whose traces show both rows, `replaces_paid_payout` had changed without a new version.
That is intended only for payouts of format version 1, which that commit recognized by a missing `payment_hash`. No payout had one yet.
The epoch start of the payout's commit now decides, and neither the 20,000 seeds on `936f5365` nor the 10,000 on `dfa52787` failed that check.

## The large runs of release 0.4.0

| Commit | Seeds from 0 | Failures |
|---|---|---|
| `936f536` | 20,000 | 199, of which 192 were in the new restore mode |
| `dfa52787` | 10,000 | 9 |
| `a4124162` | 100,100 | 17 |
| `94d0f3f9`, without its change to backups | 100,000 | 1 |
| `81495de4`, likewise | 100,000 | None |

The last run repeats the seeds that found the faults, so it shows that those are fixed, and not that a new range would pass.

- **Seed 29256.** After a power cut, an empty ledger waited over 60 s for its result, because the body searches for six older, signed-off
  ledgers came first. A result that needs no body now waits for them for at most 2 s. It has no scripted test.
- **Seed 1671.** A repairing node replaced its log with a snapshot, and so lost the only body of a cancelled entry. It had asked the header's
  count of unresolved entries, which omits closed ones. It now reads the snapshot's ledgers. It has no scripted test.
- **Seeds 23384 and 99514** were faults of the check. The bank refused a request, and was then unreachable or failed the lookups until the
  gateway had stopped, so the payouts were rightly uncertain. A model's review found the first exemption too broad: it also excused a gateway that gave
  up while the bank was healthy. Storing unverified refusals for the gateway's next start would remove the case.

Of 103 mutants on `a4124162`, `batch-deadline` survived. Its test dropped every message to the gateway, which now included the write
grant, so the gateway could not send in any case. With the grants let through, the mutant fails it.

## New seeds after the catch-up

Each range was new, and a seed repeats only on its commit.

| Commit | Seeds | Failures |
|---|---|---|
| `f47c76d` | About 35,000 from 2,000,000 | 6, all fixed |
| `ed8693b` | 100,000 from 3,000,000 | 6, all fixed: five in the product, and one in a check |
| `61a01b3` | About 99,000 from 4,000,000; two of 96 parts did not finish | 3 |

| Seed | Failure | What we know |
|---|---|---|
| 3047146, 4010906 | No shard's fence could be confirmed within 60 s | Fixed in `f906030`. Witnesses were admitted too late after a restore or a forced failover. |
| 4062659 | A shard did not pay a key within 60 s | [Fixed](bugs/preview-delays-a-forced-recovery.md) in 0.5.0. It reread two providers' logs at 10 receipts a page. |
| 4097380 | A node with another cluster's disk replied to a read, with `TOKEN_NOT_REACHED` and no data | [Fixed](bugs/history-confirmed-by-a-delayed-message.md) in 0.5.0. Two witnesses had that cluster's disks at different times. We infer that a replayed old packet of one, with the other's answer, made the quorum that confirms a node's history. Counting only replies to the node's own recent queries should fix it. |

## Five failures in 8,000 seeds

Of 8,000 new seeds, five failed. We traced each to the harness, and were wrong about two.

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 3103748 | A replaced payout was sent | A gateway was suspended between its grant and its write. The real adapters check the deadline on the wall clock too, and the simulated one did not. | It does now. |
| 3103954, 3105494 | A sandbox's receipt paid a payout | The route changed in the millisecond in which the shard learned the bank's account. A batch was already under way with the earlier identity, as at a bank that names none. | We first delayed the incident, and a reviewing model objected that this hid a real wrong answer. The delay is gone, and a gateway no longer trusts a reply that names an account which its proof did not find. |
| 3104109 | No forced epoch started | The refusal named a node that had just returned, and the operator drew from an earlier list. | It draws from the running nodes. |
| 3107604 | A second arrival | The operator took a pending payout from the unapplied state of a primary that had just restarted, which no read shows. | It waits for the applied log. |

Two more seeds failed on a later commit. In 4625 a gateway's store was damaged while it ran, and it was then restarted in order. The audit excused only the pulls of its predecessors, and now excuses that process's too.

Two further seeds make progress, and pass the final audit's time limits.

| Seed | Measured |
|---|---|
| 1406 | A snapshot of 993 KB, in pages of 206 bytes between the regions, took 108 s. The run passes with a later deadline. |
| 4799 | A shard paid about 75 s after a resume, against 60 s. Its bank gave 165 receipts a second, and the gateways fetched the log about ten times. We infer three rounds for each of three shards, from the source. |

We first extended both limits, while a snapshot page or an unread log was observed. A reviewing model showed that this was weaker: any shard's page counted, the extension outlasted its cause, and such rereading had been a fault
of the product before. The limits are restored. Both seeds then ran as expected failures until their causes were fixed, that of 4799 in [the reads of the whole log](whole-log-reads.md).

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A run

A seed draws 1 to 3 shards, tiny segments, pages and retention, and a subset of the faults. Clients write, replay,
conflict and read through the routers for 5 to 20 simulated seconds of faults. Then the faults end, and the audit runs.

| Area | Faults |
|---|---|
| Process | Crash, rejected connections that look like a crash, orderly stop, pause, suspension with a stopped monotonic clock, wall-clock step, power cut (also between two disk operations of one task) |
| Disk | Lost and torn unsynced writes, lost directory changes, stuck, full, failed fsync, flipped bit, old image, empty |
| Store | An unreadable row or a lost key-value store on a node or gateway; the disk of an earlier cluster on a node, witness or gateway |
| Network | Loss, delay, duplication, reordering, replay of old messages, silent and one-way partitions, replication stalls |
| Partial | A slow disk, periodic pauses, delay and loss on one link or one machine, a primary cut from routers, gateways or the other shards, a fault at either end of a relayed message |
| Site | Power cut, destruction, power cut of the whole cluster |
| Bank | 429, rejection, either of those after acceptance, lost request, lost reply, 5xx after acceptance, held request, delayed receipts, disconnection |
| Recorder | Lost probes, grants or attestations, followed by a fault of that witness, of its site's gateway, or of both |
| Topology | One machine's file has wrong sites, sign-off policy, provider, request bound or witness contents; or a new provider is rolled out |
| Upgrade | In two runs of seven: restarts with a build that supports one more cluster version, rollbacks, and a finalization with a power cut or beside old builds |
| Operator | Switchover, pins, failover with one or two candidates, manual sign-off, cancel and replace |
| Payroll client | In half of the runs: pay runs, cancellations of payouts and runs, returns, reissues, and a reader of the change feed |
| Payroll clerks | In half of the runs: files, killed clients, repetitions under other run IDs and with changed amounts, cancellations that miss shards, and concurrent corrections. They confirm no finding. |
| Timed | Any process or disk fault, up to 200 ms after a chosen step of a recovery, a snapshot or a send |

| Last digit of the seed | Mode |
|---|---|
| 0 to 3 | Random faults |
| 4 | Then, if the preceding digit is even, an operator pays by other means during an outage of the bank. If it is odd, the bank's URL leads to its sandbox. Gateways and primaries restart meanwhile. |
| 5 | Then old disks are put back while nothing is sent. Up to two stopped or cut-off nodes of each shard keep theirs, and return at once or later, as may one witness's. Clients keep presenting lost tokens. |
| 6 | Then all disks are lost. If the preceding digit is even, the cluster is restored from backups of different ages, and one machine later returns with its disk from before. If it is odd, it starts from a cold copy, and must detect that. |
| 7 | The provider's bound is configured, so nothing may stay uncertain |
| 8 | One site is then permanently destroyed, under load |
| 9 | All witnesses are in east. East is then lost, and an operator forces a failover. The unknown range may hold chains of replacements, and some receipts may be invalid or lack their keys |

In every fourth block of 20 seeds, from 60 to 79 on, the bank settles later. Its events are repeated and reordered, or it changes its entries in place. Some results are overdue, and an operator resolves them.

Two runs in five have whole records at the witnesses, two are in evidence-only mode, and one switches between them at random times.
Journals get flipped bits, zeroed sectors and truncations, while their process runs or is stopped.

At any time, only one witness of a group, one coordinator and the nodes of one region have lost data. After a forced
failover, the nodes and the coordinator of east count as lost until they have caught up, and so do the spare witnesses
until they are admitted. The retired witnesses do not count.

### Checks

The checks rebuild each shard's committed log from what the nodes store, and interpret it without the production state
machine. A failure names its check.

| When | Checked |
|---|---|
| Every step | The bank receives a key at most once, only from a committed batch, and no send of an older epoch begins after a promotion. No batch commits before sign-off, or while a contradiction is unsettled. No payout is sent after a replacement of it has arrived. |
| Every step | Nodes agree on committed records and show no others. A commit has two witnesses with its bodies, or one in evidence-only mode, and was appended before its epoch was sealed. |
| Every step | No witness forgets a seal, or is readmitted without a committed record that it had accepted. None discards or skips evidence that a region lacks, unless that region was declared lost or a failover was forced. No node gives up records that it has reported as fsynced. |
| Every step | A witness reports only committed records as committed. An epoch start's gap includes every chunk that its node has only from a witness. |
| Every step | Every read satisfies its token and its budget. Nothing commits that was never sent, or was reported as not committed. |
| Every step | Every message is one that the transport authorizes. Production code throws only after an injected disk fault. |
| Every step | A switchover whose candidacy took under 1.5 s has no payout in its gap. |
| Every step | Every send has the grant of each recorder that its batch names. No recorder both grants and attests a pull. |
| Every step | Nothing is sent against an acknowledged cancellation of a payout or a pay run. |
| After the faults | Every shard pays again within 60 s. Every acknowledged payout is in exactly one place, with the bank's result. |
| After the faults | Pay run totals, owed totals and their indexes agree with the rows on every node. The change feed has shown every payout's outcome. |
| After the faults | No receipt that the bank showed in time is reported as missing. In some runs the bank then omits one and changes another, and both must be reported. |
| After the faults | No worker nets a wage twice at the bank, under any keys. Each payroll that was not cancelled can still be paid in full. |
| After the faults | Ledgers are exact and signed off, totals add up, and all nodes hold the same state. Every forced ledger listed each invalid receipt as a contradiction before its sign-off. |
| After the faults | A payout is uncertain only for one of these causes: a lost request; a crashed gateway's batch that has no committed refusal and that no running recorder can attest; a forced failover that lost the payout's cancellation or withheld its account; a waived bank; or another system's payment of an earlier payout of its account. A refused payout may also stay uncertain if the bank has refused falsely before its batch was closed. One that the bank keeps rejecting stays pending. |
| After the faults | An account is withheld if a restored replacement names a payout that is not restored. It is never withheld unless that payout was discarded. |
| After the faults | Nothing is unresolved while its body or receipt survives. With whole records and no forced failover, every acknowledged entry of a ledger is `recovered`. |
| After the faults | Each payout that a forced failover discarded, and that a returned witness or node had, is in the shard or in its salvage. |

### Scripted tests

The tests in `simulation/src/test/java/dev/payoutdb/simulation/scenarios` drive the same cluster through one known
failure each, with packet filters, and end with the same audit. `-Dsimulation.trace=EVENTS` or `MESSAGES` prints a run.
Most run under three seeds. Seed 1 turns `delegated_claims_enabled` off, so both write paths are tested.
Seeds do not survive a change of the code, so turn a failing seed into a scripted test before fixing it.

journal/simulation.md has the results of the long run and of the mutation check.

### Experiments

`tools/simulate experiment NAME` measures a trade-off in virtual time. The site delays are exact and computation takes no
time, so a result is the protocol's own latency. `--help` lists each experiment's options.

| Name | Measures |
|---|---|
| `witness-placement` | Latency and availability of both witness layouts, and what each lists after a region's loss |
| `claim-overlap` | Acknowledgement latency from each region, and log records for each payout |
| `remote-writes` | Acknowledgement latency to the other region, without and with delegated claims |
| `replays` | Acknowledgement latency of new payouts, with and without 20 replays for each |
| `send-timing` | The payouts that a gateway's crash leaves uncertain |
| `failure-timeout` | Failovers caused by a primary's pauses, at each failure timeout |
| `slow-primary` | The time until a slow primary loses its role, and the needless promotions, at each `slow_primary_timeout_ms` |
| `shard-count` | The messages that each kind of process receives in a cluster of 400 shards |
| `claim-rebuild` | The time from the fence confirmations of a forced failover until every shard has its key claims |
