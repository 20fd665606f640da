# Dates, rounded numbers and placeholders were sent as bank numbers

**Found by** a model, testing payroll files. `1945-11-20`, `012180001234567800`, `ending in 1234` and `not provided` all reached the bank.

**Cause.** `DestinationRules` had a list of placeholders and two date formats. The check for rounded numbers allowed no leading zero and no groups.

**Fix.** Text is now recognized by its form. An account number needs a digit, unless it is an address with `@`, and only an IBAN may
have a word among its groups. Several words are a routing number only in the groups of a BIC. Dates are refused in each order, with a
month's name or a time of day too, and so is a numeric GBP routing number that is too short for a sort code. The check for rounding ignores
padding and uniform groups. All of these still let a stored payout replay.

Refusing every letter beside a US routing number was rejected, because brokerage accounts have letters.

**Cost.** A sort code that is typed with slashes or points must be typed with hyphens. An alias without a digit or `@` is refused.

**Tests.** `NewPayoutRulesTest.refusesDestinationOrCurrency`, and `PayrollFileTest.refusesRowWithNumberAndCause`.
