# The regression checks of 0.7.0

A model ran these checks. Other clusters and builds shared the 32 processors throughout, at load averages from 100 to 330, so no elapsed time here is a measurement.
The code was frozen at `aa3b4929`.

## Backups of earlier releases

The changelog promised that backups of every release restore, and no test opened one. `tools/write-backup-archive` now writes an archive with any release, and `OldBackupIT` restores it.
The archives came from builds of 0.4.0 (`31fd3e8b`), 0.5.0 (`69a6f139`) and 0.6.1 (`81c5286b`), which cover the formats 1 to 3. Release 0.3.0 had no backups. Each restored whole, and paid everyone once.

The first version of the test waited for a sign-off until its timeout. I suspected the lag bound, wrongly. The simulated bank had another port than in the backup, which needs `configuration confirm`, as `status` said.

The three archives of 0.7.0 were written by `efdb3ce1`, with test changes on top. No Protobuf file changed between that commit and the freeze. Two of them have an employer, a held run and `submitted` payouts.
The held run awaits an approval and has no date, because a date would change the test's result once it had passed.

## Mutants

Each mutant cost a Maven build and every scripted test, which alone take over 1,000 CPU-seconds. So the check had not run whole since 0.4.0.

| Change | Effect |
|---|---|
| One build, and `javac` on the mutated files alone | Seconds instead of a build. A mutated constant would not reach the classes that have inlined it. |
| The test that last caught the mutant runs first, with `--fail-fast` | 239 mutants in under 10 minutes, with 10 jobs at idle priority |
| Coverage for each test, to select the tests | Not tried. Most mutated conditions are evaluated in every scenario. |

To find the first catching tests, a script ranked the test methods by the words that they share with a mutant, and by the commit that added both. Its first ten caught 374 of 440.
A model chose the classes for the others.

**Fourteen mutants survived the tests that were meant to catch them.** They did not run against every other test, so some may have been caught there. None showed a fault of the product, and none was removed.

| Mutant | Why it survived | Now |
|---|---|---|
| `readmission-incarnation` | A restarted witness refused the delayed append for its unconfirmed grant. | The witness accepts the grant first. |
| `restore-token` | Epoch IDs reveal the lost token too. | The test repeats the read with a token without an ID. |
| `assumption-after-reports` | The witnesses reported the replica's records first. | The replica reaches no witness. |
| `outage-other-shards` | The other shard's notice was always in time. | It is held for 8 s. The mutant pays twice. |
| `refusal-unrecorded-receipt` | A lookup of the uncertain payout recorded the receipt first. | That lookup is dropped. The mutant pays twice. |
| `forced-lag-bound` | The resume has the log read again. | The payout must be `paid` before the resume. |
| `salvage-partial-listing` | Salvage pages had grown to at least 4 KiB, so the test had one page and **checked nothing**. | 40 payouts instead of 5, and the refusal is asserted. |
| `file-link-without-run` | The check of rival corrections gives the same finding. | The file's `correction_count` is asserted. |
| `salvage-before-repair` | A later check of forks covers committed records. | A new test with an uncommitted tail |
| `forced-admissions` | The power cut no longer fell between the commit and the admission. | A new test holds the admissions. |
| `second-path-epoch-id` | No scenario had a log without an epoch ID. | A new test with an empty standby |
| `outage-lag-bound`, `outage-established` | Probably other waits covered the same time. | `BankOutagesTest` |
| `file-admitted-content` | Its rule had moved to `findAdmittedInRun`. | The mutant edits both methods. The filter in `findAdmitted` alone still has no known test. |

No assertion was removed. No other model has reviewed these changes. The usual cause was a later safeguard in front of an earlier one, which no review of a test's diff can find.
The tool had also left out four unit tests that alone cover a mutant. One mutant no longer compiled, and one had lost its replacement text.

A wrong step: I first only added the refusal's assertion to the salvage test, and it "caught" the mutant. It failed without the mutant too. Run each changed test both ways.

| Commit | Mutants |
|---|---|
| `f384d79d`, or a later one with the changed tests | All 440 of that commit were caught. |
| `ccf59677` | 10 newer ones were caught. |
| `aa3b4929` | The tool caught the first 239 of 455, and was then stopped to free the processors for CI. **The whole check has not ended on one commit.** Five mutants of lost files and held rows, from `141adfba`, ran in none of these checks. |

## Reproduction scripts of earlier bugs

All 144 scripts of the bugs in 0.3.0, 0.4.0 and 0.6.1 exited with 0 on real processes, and none showed a regression. Their JVMs ran without the optimizing compiler, to save CPU time.

| Last passing run | Scripts |
|---|---|
| `f384d79d` | 26 |
| `ac31eaf2` | 70 |
| `adb3a0e7` | 22 |
| `aa3b4929` | 26, about double payments, losses and restores |

These adaptations were needed. No other model has checked them, and the adapted scripts did not run on the releases that had the bugs.

| Changed behavior | Adaptation |
|---|---|
| Equal wages to one destination are refused. | Each worker has a destination of its own, or each month its own amount. |
| A resumed outbox waits for the lag bound. | The mock bank, which does not lag, states 1 s. |
| A forced failover needs `--lost-witness`. | The scripts name the destroyed witnesses. |
| A corrected file needs `--corrects`. | One script passes it. |
| A closed account is not reissued to. | The mock bank uses `R01`, because that refusal would have passed the scripts unchecked. |
| A file needs its employer's home shard. | Two scripts stop the other shard. **With the home shard down, no row of a file is paid,** as the manual says. |
| A router holds a read for twice the failure timeout. | The SDK's script pauses every node, with a shorter timeout, to get its refusal. |
| `cluster up` waits for the bank's log. | Its timeout is 400 s, which gives the script of old disks beside a lagging log its first verdict. The script of a changed URL observes the first 100 s of the wait, without `audit`. |

Three set-ups failed and then passed unchanged, and none was diagnosed. The script of a stale topology that pays twice missed its limit of 3 s for 500 payments in two of four runs, one of them on `aa3b4929`.
A write of its sibling timed out once. In a third script, a router failed at its start with a stack trace that was not kept.

## Two processors

Both commands of the README ran from a fresh clone of `f384d79d` under `taskset`. Other processes could use the same two processors.

| Step | Result |
|---|---|
| The demo, with its build | Passed in 6:17 |
| Build, unit tests, lint, and the simulation with 300 seeds | Passed, after 46 minutes in all |
| `RollingUpgradeIT`, `LargePayoutIT` and `ChaosIT`, each alone on two other processors | Passed. The first took 339 s. |
| The cluster phase | **Did not finish.** It was stopped after 42 minutes, in the sixth of about 50 classes. 85 tests had passed, and **two of `HttpApiIT` had failed.** |

`writesReadsAndListsTheLargestBatch` sends 10,000 payouts to cold JVMs, which needed more than the write timeout of 10 s. The next test's read then got 503. The first failure repeated on `aa3b4929`.
With a write timeout of 40 s, the class passed on two processors in one run. That is a looser limit, which the class now has on at most 4 processors. A warm-up before the batch was not tried.

## The checks that 0.6.1 left unfinished

| Item | State |
|---|---|
| Expected failures without a guard on their set-up | `ExpectedFailureGuardTest` demands one, and passes. |
| Changed mutants that never ran | See above. |
| Three changed tests and `81c5286b` without a review | Reviewed in [test-review.md](test-review.md) |
| A replacement's race with a write-off | [Decided](payout-lifecycle.md#a-replacements-race-with-a-write-off). The guarantee is strict again, `PayRunHistory` and `LogModel` check it, and the mutant `replacement-behind-order` is caught. |
| The whole suite on two processors | **Still open** |

## New simulation seeds

17,000 seeds ran beside the 5,000 of CI, of the 30,000 that were planned. None paid twice or lost a payout. Five failed another check.

| Code | Seeds | Failures |
|---|---|---|
| `f384d79d` | 100,000 to 105,999 | 105193: an [unchecked receipt](bank-log-checks.md#a-payout-that-changes-before-its-receipt-is-checked), which is fixed |
| About `816ab729` | 110,000 to 114,999 | 113506: [repeated reads of the bank's log](test-review.md#seeds-4785-and-113506), which is open |
| `10852622`, the release's code | 200,000 to 205,999 | The three below, which are known issues |

| Seed | Check | What the trace shows |
|---|---|---|
| 201173 | `switchover-with-gap` | A follower installed a snapshot, took the role from a slow primary at once, and copied ten records from a witness. They count as its gap. |
| 202859 | An upgrade's finalization within 60 s | After a forced failover, three nodes copied one node's files in pages of 236 bytes. The first needed 52 s for 548 KB. |
| 204879 | `invalid-result-ignored` | The primary's wall clock was 2,183 s behind, so a payout was not yet overdue by that clock. |
