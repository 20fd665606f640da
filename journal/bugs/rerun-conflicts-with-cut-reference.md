# A rerun after a restore conflicted with a shortened reference

**Found by** a model, testing restores.

**How it showed.** The bank echoed 10 characters of `reference`. After a restore, all 10 rows of the unchanged payroll were `conflicting`.

**Cause.** A payout that is rebuilt from its receipt has the bank's echo as its body, and a replay required the same reference.

**Fix.** The references match if the letters and digits of one occur in the other, in order. That covers a bank that cuts, drops, filters or extends it.

Ignoring the reference was rejected. Another month's equal wage under a reused key would pass as a replay, and never be paid.

**Cost.** A bank that writes a wholly different reference still causes conflicts, which pay nobody twice. A reused key passes as a replay if the echo has lost the part that differs.

**Test.** `BankEchoTest.replaysARebuiltPayoutWhoseReferenceTheBankHasCut`, and `EchoedReferencesTest`.
