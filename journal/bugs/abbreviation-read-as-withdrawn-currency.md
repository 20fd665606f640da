# `Grd Total` and `MRO Net Pay` were refused as withdrawn currencies

**Found by** a model.

**Symptom.** `pay` refused a valid file with either header above its amounts.

**Cause.** [Withdrawn codes count in a header](withdrawn-currency-in-amount-header.md), and the list of those that are also abbreviations lacked GRD and MRO.

**Fix.** Both count only in capitals, at the end or before a closing bracket. Above amounts in MRU, which replaced it at 10 to 1, MRO still counts in any position.

**What remains.** `GRD Net` is no longer read as drachmas.

**Tests.** `PayrollFileTest.checksUnitInAmountHeader` and `checksSymbolInMappedAmountHeader`. The earlier fix had added `--column` to the cases of `checksSymbolInAmountHeader`, which run without it again.
