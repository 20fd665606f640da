# An empty lookup at the wrong bank confirmed a failure

**Found by** a model, testing restores with ACH files.

**Symptom.** The backup preceded a change of bank. After the restore, returned wages were reissued while the report with their dishonors was unusable. 20 of 20 were paid twice.

**Cause.** A payout's bank is derived from its batch, and a rebuilt payout has none, so it got the backup's bank. The check before a replacement asked that bank, and took its empty answer for a confirmation.

**Fix.** A key whose receipt the expected bank lacks is looked up at every other listed bank. A decline that none shows confirms nothing: the replacement waits, and after the lag bound the decline becomes a conflict, like a deleted return.
The rereading and the polling of results ask every bank about a payout without a batch.

**Rejected.**

- Storing the bank of each receipt. It changes every row, and does not help those that 0.7.0 has rebuilt.
- Waiting without end for a missing decline. An operator could do nothing about a bank that drops old entries, whereas a conflict can be settled.

**Cost.** The replacement of a fresh decline waits until the bank's lookup shows that decline. That of a rebuilt payout can wait for a retired bank. If the expected bank is no longer listed, and no other has the receipt, the failure stands, as before.

**Tests.** `RestoreAfterProviderChangeTest.confirmsTheFailureOfARebuiltPayoutAtTheBankThatHasIt` and `DisputedFailureTest.takesNoEmptyLookupForTheConfirmationOfADecline`.
