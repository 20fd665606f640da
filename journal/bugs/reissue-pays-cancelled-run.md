# `reissue --all` paid a cancelled run beside the corrected run

**Found by** a model, following the manual through a payroll day.

**Symptom.** A wrong run met a bank outage, and was cancelled while its payouts were uncertain. The bank said that it never got them, a second
`pay-run cancel` counted all as cancelled, and the corrected run was paid. `status` then listed them as owed, and the `reissue --all` that it advised paid 5 of 5 workers twice.

**Cause.** Only a payout that was stopped unsent carried the run's cancellation. A reissue dropped a cancelled run's ID, and with it the run's check.

**Fix.** `ReplacementRules` refuses a reissue of any payout of a cancelled run, on the shard, so every command, the API and the console agree. A
corrected payout that names it in `replaces` is still accepted. The cancellation's sweep writes off the payouts that an operator has resolved as cancelled, so what the
reply counts as cancelled is not owed. A batch makes the same check, for reissues that 0.4.0 accepted and has not sent. Those stay owed.

**Rejected.** Making every failed payout of a cancelled run not owed. A wage that was paid at the cancellation is left out of the corrected file. If the
bank then returns it, nobody would ever pay it. So it stays owed, and only an explicit replacement pays it. Also rejected: setting `cancelled_by` instead of the write-off, because
that field promises that the payout was never sent.

A first plan changed the rule for old records too, and converted the rows. It cannot work: one node may have put such a reissue into a batch with 0.4.0, while another replays that batch
with the new code. So an epoch start now names its `rules_version`, and old records keep their old results.

**Cost.** `reissue` no longer undoes a run's cancellation. Pay the file under a new ID instead.

**Tests.** `WagePropertyTest`, `ReplacementRulesTest`, `CancellationTest.reissuesNothingOfACancelledRun`.
