# After the SDK's declaration was refused, the run's next call paid

**Found by** a model, testing the fixes of pay files.

**Symptom.** A paid payroll was sent again in two calls. The first had 1,100 rows and was refused. The second had 400 rows with changed amounts, and all were paid twice. With 1,000 rows in the first call, both were refused.

**Cause.** A finding blocks a run's later undeclared requests, but only if the refused file was undeclared too. The SDK declares a call of more than one batch.

**Fix.** A refused declared file with `add_rows` blocks them too, unless it is a dry run, or the run has a period or corrects another. A later large call is declared without a period, so it gets a finding at any amount.

**Rejected.** A flag for the SDK's own declarations: routers of 0.7.0 refuse an unknown field.

**Tests.** `RefusedRunRetryTest.refusesTheRestOfARunWhoseDeclaredPartIsRefused`.
