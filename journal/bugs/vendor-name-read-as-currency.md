# A clean file was refused for a currency that its header did not name

**Found by** a model, comparing the files that `pay` accepts with release 0.4.0.

**Symptom.** `ADP Net Pay` was refused for rows in USD, and `Net (￥)` for rows in JPY.

**Cause.** The new check of the amount's header knew every code of the JDK, including the withdrawn Andorran peseta. It also compared symbols without normalizing them.

**Fix.** It ignores withdrawn currencies, in which no payout is accepted anyway, and normalizes full-width symbols. Both [went too far](withdrawn-currency-in-amount-header.md).

**Cost.** None.

**Tests.** `PayrollFileTest.checksUnitInAmountHeader` and `checksSymbolInAmountHeader`.
