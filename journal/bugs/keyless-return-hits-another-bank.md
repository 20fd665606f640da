# A return without a key was applied to another bank's payment

**Found by** a model, testing restores and changes of bank.

**How it showed.** A restore rebuilt 20 payouts of bank A. Bank B, whose receipt IDs were the same counters, later returned its own payments without keys. 12 of A's payouts
became owed and were paid again, and 8 of B's stayed `paid`.

**Cause.** The search took the receipt ID of a rebuilt payout, of a conflict and of another system's payment for one of the returning bank. The state does not know their bank.

**Fix.** Such a match is only a candidate. Its key is looked up at the returning bank, and counts if that bank has the returned receipt for it. A failed lookup fails the read
of the log, which is repeated. Storing each receipt's bank was rejected, because the rows of earlier releases would still lack it.

**Cost.** One lookup for each 1,000 candidates. A payout that this cluster sent to the returning bank needs none.

**Test.** `BankEchoTest.appliesNoKeylessReturnToAPaymentOfAnotherBank`.
