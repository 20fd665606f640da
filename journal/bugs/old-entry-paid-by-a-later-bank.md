# A restored entry of 0.3.0 stayed uncertain if a later bank had paid it

**Found by** a model, reviewing the [fix for such entries](resubmitted-old-entry-stays-uncertain.md).

**How it showed.** A backup had an unresolved entry without a payment hash. The bank changed, and the new one paid the entry. After the restore and the rerun it stayed `uncertain`.

**Cause.** The restore had lost its batch, so the lookup asked the bank that was in force at its commit.

**Fix.** A payout with such a conflict and no batch is looked up at every bank since its commit, and at those that the topology files name. An empty answer proves nothing for a payout without a batch, so none is resent.

**Cost.** One lookup at each of those banks in each pass, until the receipt is found.

**Test.** `RestoreAfterProviderChangeTest.settlesAnEntryOfFormatVersion1ThatALaterBankPaid`. It imitates 0.3.0 by removing the payment hash from the backup.
