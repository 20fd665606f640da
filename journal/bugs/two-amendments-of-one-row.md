# Two amendments of one row were approved, and one was paid

**Found by** a model, testing holds.

**Symptom.** One file divided a held wage between two accounts. The approver signed 2,000 USD, and 500 were paid. Concurrent amendments were both admitted too, and a repeated item of a request doubled the total.

**Cause.** A row was compared only with the hold's stored amendments, and only once, before the seal asked other shards.

**Fix.** A file is refused if two of its rows replace one payout, held or not. The hold is checked again at the admission. A request admits a repeated item once.

**Rejected.** Letting a later amendment supersede an unsubmitted one. The earlier file would then be admitted and unpayable.

**Cost.** A seal keeps 8 bytes for each row with `replaces`.

**Tests.** `AmendmentTest.refusesAFileThatAmendsOneRowTwice`, `admitsOneOfConcurrentAmendmentsOfARow` and `countsARepeatedItemOfARequestOnce`.
