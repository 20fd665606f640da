# A cancellation omitted rows that were paid outside the run

**Found by** a model, testing the pay command.

**Symptom.** Four of ten rows were paid without `--pay-run`, or under a mistyped ID. The whole file was then paid with `--add-rows`. `pay-run cancel` said that it was too late for 0, and exited with 0. The corrected file, with `--corrects`, paid the four workers again.

**Cause.** A replay changes no run, and both commands see only the run's payouts. A row with a payout elsewhere got into a run's file in three ways, and each needs its own fix.

| Way | Trace in the run | Fix |
|---|---|---|
| `--add-rows` accepted it. | `missing_count` if the payout has no run, and otherwise none | The file is refused before anything is recorded. |
| The file has no new key, so the manifest accepts it without `--add-rows`. | None | `pay` finds the row in the replay's reply, names it, and exits with 4. That needs no lookup, so a rerun still goes on while a shard is down. |
| The key was recorded, and a later attempt lacked `--pay-run`. | `missing_count` | `pay-run cancel` prints the count and exits with 4. `--corrects` refuses the file. |

A payout that was rebuilt from a receipt, or is from 0.3.0, joins the run by its replay, and stays accepted. Only those lack `submitted_by`.

**Rejected,** by reasoning.

- Letting a replay adopt any payout without a run. It changes the server's rule, and does nothing for a mistyped ID.
- Still accepting the kept key of a cancelled run's too-late row. The correction's own cancellation omits that row too, and nothing refuses it once `--close-run` has closed the first run.
- Refusing only the affected rows under `--corrects`. The key lookup answers alike for a key of the manifest and for any key with a payout, so it cannot tell them from last month's wages.

**Cost.** A corrected file must drop its too-late rows, even with their keys kept. A run that was cancelled after an interrupted `pay` needs its file paid again under its ID before `--corrects`. If a row stays missing, the corrected file needs [another option](advice-drops-corrects.md). With `--corrects`, `pay` waits for every shard before it checks a row.

**What remains.** Where an earlier release left no trace, the stored state equals that of a file without the row, so no check can find it. Paying the run's file again names the row. A file without `--corrects` is not compared with payouts outside the run.

**Tests.** `CorrectedFileIT`, in `reportsRowsWhosePayoutsAreOutsideRun`, and in `refusesPaidRowThatEarlierReleaseOmittedFromManifest`, which is expected to fail. `checkKeptKeyOfStoppedRow` and `PayRunOutcomeIT` expected a row that another run had paid to be accepted, and now expect its refusal. `refusesUndeclaredFileThatRepeatsRowPaidOutsideRun` is expected to fail too. Its fix was not attempted: refusing every file that meets a run with a missing row would leave no way to pay the correction.
