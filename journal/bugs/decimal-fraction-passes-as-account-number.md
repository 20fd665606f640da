# A decimal fraction passes as an account number

**Found by** a model, [testing payroll files](../leads-of-payroll-files.md).

**Symptom.** `1234.5` was accepted as an account number, although it is more likely an amount in the wrong column.

**Cause.** Dots are allowed, because national formats such as `8601.11.17947` have them. `pay` refused only scientific notation, a sign, zero decimals and thousands separators.

**Fix.** `DestinationRules` refuses digits with one dot or comma and one or two decimals. The rule is the API's, and not `pay`'s own, so a stored payout with such a number still replays.

**Cost.** A real number that is written as `12345.6` is refused, and must be written with a hyphen. A whole amount such as `1234` still looks like an account number.

**Test.** Two rows of `NewPayoutRulesTest.refusesDestinationOrCurrency`.
