# Review of the tests that 0.8.0 changed

A model that wrote none of the changes read `bbab5d11..de5020be`: every removed or changed line of existing tests, simulation checks, harness code and mutants, and four adapted scripts that reproduce bugs.
It ran nothing, so the verdicts and the fixes come from reading. No test method was deleted, and no seed was changed.

## Weaker

The restored tests pass. They were not run against code without the rule that each one tests.

| File | What changed | What restores it | Restored |
|---|---|---|---|
| `tools/mutations.toml`, `file-admitted-content` | Both edits now have the same text, which occurs once. The second finds nothing, so the mutant cannot be built. | Restore the first edit: `old = 'book.isAdmitted(claim) && WageClaims.matchesAdmitted(row, claim)'`, `new = 'book.isAdmitted(claim)'`. | Yes. Each edit matches once. The mutant was not run. |
| `LostFilePartTest` | Its text is as strict. But a file without a period is now refused for paying an account again, so `assertOtherVersionIsRefused` passes without the rule for lost files. | In that method, use `BOB.withAccountId("other").withAmount(1)`. | Yes, beside the earlier assertion. |
| `HomeRollbackTest` | The other shard now starts 75 s late in two fault tests. Nothing repeats a file after a simultaneous start. The rule for periods also masks the second test's finding. | Run both tests with both timings. With `startAllMachines()`, expect a forced ledger on the home shard too, and call `confirmAndSignOff()`. In the second, use `CYD.withAccountId("other").withAmount(1)`. | Yes. |
| `PayFileRecoveryTest` | Two set-ups state a period, and an exact list of findings gains one. The rule for periods masks the rule for rebuilt claims in `refusesARepetitionOfAPartlyPaidFileAfterARestore`. | There, use `declareRun("retry", 1, 31, RunType.REGULAR)`. | Yes, beside the earlier assertion. |
| `EmployerTest` | A rerun may be refused whole, and its rows must still conflict, which is as strict. The same masking applies to `refusesRepetitionsAndALostEmployerAfterARestore`. | There, use `declareRun("retry", 1, 31, RunType.REGULAR)`. | Yes, beside the earlier assertion. |
| `WriteOperation` | Every batch of a run sends `allow_repeated_wages`. The server then skips the rules for admitted claims, so benchmarks see no false refusal, and measure less work. | Remove the waiver, and give each `PayRunRow` its index as `split`. | Yes. `bench load --pay-run-fraction 0.8` on an overloaded machine paid all 12,713 payouts, and its check passed. |
| `CorrectedFileIT` | `cancelRun` waives repeated wages in every set-up, although only three pay a worker twice. So late workers no longer have to be admitted. In `correctsEachOfTwoRunsOfOneAccount`, the last correction has a waiver too, and nothing checks that it needs one. | Remove the waiver from `cancelRun`. Pass it as an option in `matchesTheWagesOfOneAccountBySplit`, `refusesToGuessAmongTheWagesOfOneAccountWithoutSplits` and `cancelRunOfPayees`. Before the waived `fixed-b`, assert its refusal with `repeated_wage`. | Yes. |
| `WriteHistory` | The check `false-conflict` exempts a run's key after a forced ledger on any shard. Only a loss of the home shard holds a run. | In `mayBeReservedAfterLoss`, test `hasWholeHistory()` only for the home shard of the key's employer. | Yes, with a wider definition of a loss. See [later commits](#later-commits). |
| `IncidentIT` | A file with an unpayable row is refused whole, with exact messages. But this was the only check of the count `rejected`, which `pay` can still print. | Add a `ScriptedRouter` test in which an admitted file's row gets `invalid_request`. Expect exit code 4 and `1 rejected`. | Yes, as `PayRejectedRowTest`. |
| Script that delivers wages under an employer's unprefixed keys | With hidden bank numbers, the other employer's wage may be `uncertain` instead of sent, as documented. It adds two counts, so one payout can count twice, and it requires no conflict. | For each key, require one arrival, or the state `uncertain` with an open conflict. | No. The script is not part of the repository. |

## As strict

| File | What changed | Verdict |
|---|---|---|
| `CancelPayrollFileTest`, `ScriptedRouter`, `ScriptedApi` | The scripted replies have a destination, a 409 and an action ID. | as strict |
| `EmployerIT` | A rerun under a second employer has exit code 5 and a message. Only the export's three new columns may have stored IDs. | as strict |
| `PayFileSettingsIT` | The next month is refused without a period, and paid with one. | as strict |
| `PayRunOutcomeIT` | Set-ups have splits, a period and a waiver that they need. A refused file must store no row. An export's column is read at its new index. | as strict |
| `FileSenderTest` | The expected name is transliterated. | as strict |
| `FakeBank`, `MemoryArchive`, `RailFixture`, `SftpBankServerTest` | They follow the interfaces. New faults are off by default. | as strict |
| `ReportTest` | Its set-up moved to `ReportScenario`. | as strict |
| `PayRunViewTest` | It also checks `fully_paid`. | as strict |
| `ApiServerTest` | A 431 reply must have no session token. | as strict |
| `Machine`, `RollingUpgrade`, `RollingUpgradeTest` | The same steps and timing cross the real gates from version 6 to 7. | as strict |
| `Rehearsal` | A foreign disk has the cluster's initial version, as before. No test has a later cluster's disk, which finalizes an upgrade. | as strict |
| `BankConnection`, `SimulatedBank`, `TopologyEdits` | New faults are off by default, and draw no random numbers. | as strict |
| `Session`, `PayFileClient` | The same checks also cover reissues. Rows are built as a router builds them. | as strict |
| `PaydayWorkload`, `HoldAudit` | Only a committed amendment forbids its original's send, by design. `ApprovalTest` and `AmendmentTest` require the original's payment otherwise. | as strict |
| `SimulationTest` | A seed that was expected to fail must pass. | as strict |
| `ApprovalTest` | An amendment without a payout leaves its original payable. The review, the receipt and the late retry are checked. | as strict |
| `PayFileScenario`, `PayDateTest` | `advanceClocks` moves the witnesses too. Every test of a wrong node clock keeps its fault through `stepNodeClocks`. | as strict |
| `PayFileCorrectionTest` | The lists of findings are still exact. They gain `repeated_wage`, or have `too_late`, which cannot be confirmed. | as strict |
| `PayFileTest`, `HeldKeyTest` | Set-ups state periods, which keeps the window under test. One more index row must expire. | as strict |
| `UnpayableRowTest` | It expects the refusal's new wording. | as strict |
| `ProviderAdaptersTest`, `ManualDeliveryTest`, `RunAdmissionTest`, `HomeSessionTest`, `ClusterRollbackTest`, `ReplacementTest`, `WageComparisonDifferentialTest` | Waits, set-ups and expectations changed only in tests that are new in this range. | as strict |
| `tools/mutations.toml`, the other mutants | They follow the moved code. None was removed. | as strict |
| `benchmarks/pay-runs/run` | Each size has its own accounts. | as strict |
| `AbstractArchiveTest`, `CredentialCommandTest`, `PayoutdbClientTest`, `ArchiveContract`, `RowTableTest`, `CredentialFileTest`, `DeploymentSecretsTest`, `HttpRepliesTest`, `BankLogCheckTest`, `BankOutageTest`, `HoldScenario`, `LaterSettlementTest`, `RestoreAfterProviderChangeTest`, `SalvageTest`, `StateRepairTest`, `WitnessSpaceTest` | Additions only | as strict |
| Script that cancels 80 large runs at once | Each run has its own accounts. The sizes, the timing and the verdict are the same. | as strict |
| Script that exports pending payouts beside held runs | Each run states a period. The verdict is the same. | as strict |
| Script that shows a run with a rejected row | A run may be fully paid only if that row's file had exit code 5, and none of its rows has a payout. | as strict |

## Later commits

Another model read these edits, and wrote none of them.

| File | What changed | Verdict |
|---|---|---|
| `BankEchoTest` | Lookups show the decline too, which a replacement now needs. The assertions are the same. | as strict |
| `EmployerTest` | The exact list of findings gains `repeated_wage`. | as strict |
| `PayDateTest` | A release must raise the version. Every other field is compared, except the update time and the change position, which change with it. | as strict, but the new values of those two fields are not checked |
| `WriteHistory` | Only a ledger of the home shard exempts a key. It may be forced, waive a bank, or assume an empty witness. | stricter for other shards, and wider for the home shard |
| `IncidentCases` | Three stored IDs of an export must equal the listed IDs, and the rest is compared as before. | as strict |
| `BackupIT` | A set-up waits for a settled run that owes nothing, and is either fully paid or may omit payouts. It no longer says which. A later check still requires the flag, and then a fully paid run. | slightly weaker set-up, not restored |
