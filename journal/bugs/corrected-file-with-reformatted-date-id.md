# A too-late row was paid again if its account ID was a reformatted date

**Found by** a model, testing [the match by destination](corrected-file-with-shifted-account-ids.md), of which it is a regression.

**Symptom.** A spreadsheet turned IDs such as `03-15-07` into `3/15/2007`. `pay --corrects` paid all 1,000 too-late workers again, although it refused the same rows with unrelated IDs.

**Cause.** `PayeeIndex` returned nothing if a match was confusable with the row's ID, and left that match to `AccountIdIndex`. That index drops a date that over 8 accounts share, and has no form for a date inside an ID.

**Fix.** `PayeeIndex` returns the confusable matches, and only those. The holder's other accounts are still left out.

**Cost.** None.

**Test.** `PayeeIndexTest.matchesOnlyRespelledAccountAmongThoseOfDestination`.
