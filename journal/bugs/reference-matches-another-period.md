# After a restore, "week 12" replayed the payout of "week 1"

**Found by** a model, reviewing the fix of [the shortened reference](rerun-conflicts-with-cut-reference.md).

**How it showed.** A rebuilt payout had the reference "week 1". Another wage of the same amount, with a reused key and "week 12", counted as its replay, and would never be paid.

**Cause.** Any subsequence of letters and digits matched.

**Fix.** One text must contain the other, and its numbers whole. Letters may be inserted only if the reference is not ASCII, for "MAERZ". An echo may end inside a number only if it has 10 characters, and more
than one digit is missing.

Refusing every cut inside a number was rejected, because 10 characters of "Payroll 2027-01-15" end there.

**Cost.** A bank that cuts off just the last digit causes a conflict, which pays nobody twice. An echo that has lost the whole differing part still matches.

**Test.** `EchoedReferencesTest.comparesWholeNumbers`.
