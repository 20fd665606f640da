# A return without an echo that preceded its payout left it paid

**Found by** a model, testing the [earlier fix](return-without-echo.md).

**Symptom.** The log had three payments of an earlier system and their returns, two of them without an echo. The payouts were submitted later. Those two became `paid` with a conflict, and could not be reissued.

**Cause.** Such a return counts only for a receipt that its payout has. That was decided only when the return was read, so one that preceded the payout or its receipt stayed an invalid entry.

**Fix.** The conflict holds the return in `deferred_return`. `ResultTransitions` applies it as soon as the payout has the returned receipt, in either order and from any source.
A copy of the reader's rule for unexplained receipts would have left out a return that is read before its receipt.

**Cost.** One more stored field. A return without a key still finds no payout if a whole read of the log ends between it and its receipt. It then raises `unexplained_receipts`.

**Tests.** `WagePropertyTest.paysEachWageOnceOrReportsItAsOwed`, with earlier payments and returns without an echo, and `BankEchoTest.appliesAKeylessReturnToAPayoutThatIsSubmittedLater`, which had expected the conflict.
