# A correction that first came with the stopped keys was never fully paid

**Found by** a model, testing the clients.

**Symptom.** Every row of the first attempt conflicted. The second attempt paid everybody with new keys, and the run reported each row as missing for good.

**Cause.** The seal admitted and counted keys that belong to the cancelled run's payouts.

**Fix.** The seal compares such a row with its key's payout, and refuses the file.

**Rejected.** Withdrawing keys from a run, which needs a new command.

**Cost.** One lookup for each row whose key an earlier file has with other values, or in a cancelled run. Two admitted replacements of one failed payout can still leave the later one's run incomplete.

**Tests.** `PayableFileTest.refusesACorrectionWithTheKeyOfAStoppedPayout`.
