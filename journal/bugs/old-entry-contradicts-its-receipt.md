# A restore called the correct receipts of 0.3.0's unresolved entries contradictions

**Found by** a model, testing restores after an upgrade.

**Symptom.** A backup had 20 unresolved entries of release 0.3.0 with `metadata`, which were later resubmitted and paid. Its restore reported 20 contradictions, which blocked the sign-off.

**Cause.** Such an entry has only the hash of the whole request, and the bank no longer gets `metadata`. "Cannot be compared" was reported as "differs".

**Fix.** A receipt that agrees with the entry's account, amount, currency and `replaces` contradicts no ledger. It is a conflict, which stops the payout and says to submit it
again. The receipt is then compared with the body, and removes the conflict.

**Rejected.** Counting the payout as paid at once would hide a payment to other bank numbers.

**Cost.** The payout is `uncertain` until it is submitted again, as the restore's procedure asks anyway.

**Test.** `PaymentHashTest.leavesAnEchoUndecidedThatAgreesWithEvidenceWithoutAPaymentHash` covers the rule. The simulation cannot write such entries, so the restore was checked on a local cluster.
