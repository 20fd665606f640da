# `uncertain resolve` overrode or ignored what the bank's file said

**Found by** two models, testing payroll commands and files.

**Symptom.** `--as cancelled` was accepted beside a column `Result` that said `pending`, and the reissue then paid 2 of 2 workers twice. The product's own export was refused
for its column `pay_run_id`. A row "paid, 15.00 EUR" to another account closed a payout of 1,500.00 USD. And a payout that an operator had recorded as declined could not be
resolved as cancelled, which is the only way to replace it, by the command or in the console.

**Cause.** The guard exempted the export's own words in every column of every file, and its list of the export's columns was out of date. Amounts and account numbers counted as
description. The command and the console had copies of the shard's rule that lacked its exception.

**Fix.** The export's words are exempt only in their own column of a file with versions, and `state` must also equal the stored state. `BankAnswer` compares the amount, the currency and the
visible end of the account number with the payout. Two different `paid` rows of one key refuse the file.

**Wrong guess.** Comparing the amount's digits under either decimal separator reads `15.00` as 1500 with a decimal comma. The comparison uses the parser of `pay`, which checks the grouping.

**Cost.** A bank's file whose `amount` is net of fees needs `--ignore-column amount`.

**Test.** `ResolutionFileTest`.
