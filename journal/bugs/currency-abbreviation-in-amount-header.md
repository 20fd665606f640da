# An amount under `Net (лв.)` was accepted as euros

**Found by** a model, testing `pay`.

**Symptom.** `Net (лв.)` was accepted for rows in EUR, and `Net (Rs)` and `Net (R$)` for rows in USD.

**Cause.** The [check of the header](withdrawn-currency-in-amount-header.md) knew ISO codes and Unicode's currency symbols, but no abbreviation in letters. It read `R$` as `$`.

**Fix.** `AmountHeader` lists common abbreviations with their currencies. One of only ASCII letters counts only in its own case, and at the end or before a closing bracket. So `Net (FT)` and `RM Net Pay` are accepted.

**Rejected.** Taking every symbol of the JDK's locales. They include single letters such as `R` and `K`, which have other meanings in a header.

**Cost.** A header that ends in a listed abbreviation with another meaning, as in `Bonus TL`, must be renamed.

**What remains.** A name or an abbreviation that is not listed is ignored.

**Tests.** `PayrollFileTest.checksAbbreviationInAmountHeader`. `refusesUnlistedCurrencyNameInAmountHeader` is expected to fail.

A model, testing this fix, found that `Net (U.S$)` was read as Singapore dollars and refused. No abbreviation with `$` counts after `U.` now.
