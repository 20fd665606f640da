# A second correction of a paid wage could be confirmed

**Found by** a model, testing holds.

**Symptom.** A run with unsubmitted rows was cancelled and corrected. A second correction got `cancelled_run` with a digest, and paid the wages again once it was confirmed.

**Cause.** The correction of a row without a payout replaces nothing, so the original's chain does not show it. The home shard knew of its claim, and never asked for its payout.

**Fix.** It looks up each other correction's chain, and gives `too_late` unless that has no payout or is stopped. A row with `too_late` no longer gets the findings whose advice is to confirm it.

**Tests.** `RepeatedWageTest.offersNoConfirmationForASecondCorrectionOfAPaidWage`. Four tests of `PayFileCorrectionTest` expected the confirmable finding, and now expect `too_late`.
