# An amount under `Net (BGN)` was paid in euros

**Found by** a model, testing the pay command.

**Symptom.** `Net (BGN)` and `Net (HRK)` were paid in EUR, `Net (SLL)` in SLE, and `Net (₨)` in USD.

**Cause.** [The fix for `ADP Net Pay`](vendor-name-read-as-currency.md) ignored every withdrawn code. Its NFKC normalization also turned the rupee sign into letters, and the rial sign too.

**Fix.** A withdrawn code counts like any other. One that is also a word or a name, as in `ATS Net Pay` or `ACME PTE LTD`, counts only in capitals, at the end of the header or before a closing bracket.
`ADP` never counts. A symbol is normalized only into another symbol, and the rupee and rial signs have their own lists of currencies, because the JDK's locales spell them with letters.

**Failed attempt.** The first test cases for BGN and SLL passed without the fix. They did not map the column, so the file was refused for lacking an amount.

**Cost.** A header that ends in such an abbreviation, as in `Net after SIT`, is refused and must be renamed.

**Tests.** `PayrollFileTest.checksUnitInAmountHeader` and `checksSymbolInAmountHeader`.
