# An unrecognized key column was checked only in the first 1,000 rows

**Found by** a model, testing `pay`.

**Symptom.** 50 paid rows after 1,000 new ones were paid twice.

**Cause.** Only the sample's ignored cells were kept.

**Fix.** Each row with a derived key has the hashes of its ignored cells, which are compared with its history.

**Cost.** 8 bytes of temporary file for each ignored cell.

**Tests.** `UnansweredCheckTest.refusesOnlyPaidRowAfterSampleOfNewAccounts` and `sendsNoRowWithIgnoredKeyColumnAfterUnavailableSample`.
