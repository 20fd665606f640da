# `pay` exited with 0 for a row whose replacement had failed too

**Found by** a model, testing payroll commands.

**Symptom.** A row was declined, and so was its replacement. Repeating the file without `--wait` noted only that the row had a replacement.

**Cause.** `RowResults` looked at the row's own payout, while `--wait` follows the chain.

**Fix.** A replaced row gets the remark of the payout that ends its chain. If that cannot be read, the command says so and exits with 4.

**Cost.** One bulk lookup for each level of replacements.

**Test.** `PayRunOutcomeIT`.
