# `reissue` paid a payout that was written off

**Found by** a model, following the manual through a payroll day.

**Symptom.** Three returned payouts were exported as owed. One worker got a cheque, and that payout was written off. `reissue --file` with the export paid all three. So did a
console tab that was open during the write-off.

**Cause.** "Is it owed?" looked at the write-off, and "may it be replaced?" did not.

**Fix.** A payout whose chain has a write-off cannot be replaced. If the write-off overtakes a replacement that the primary has accepted, the replacement is
stopped when it is applied. `reissue --file` also refuses a file if one of its payouts was cancelled on request after the export, and CSV exports have the columns `owed` and `write_off`.

**Cost.** A mistaken write-off is corrected by a payout under a new key, without `replaces`. The refusal says so.

**Tests.** `WagePropertyTest`, `ReplacementRulesTest`.
