# A correction repeated the wages of account IDs that had become dates or numbers

**Found by** a model, testing the latest fixes of `pay`.

**Symptom.** `--corrects` paid `12-Mar` for `3-12`, `78051120` for `078-05-1120`, and `Soren` for `Søren` again.

**Cause.** Only the ID identified a worker, and the index had no form for these changes.

**Fix.** The index has them now. Since any such list is incomplete, `PayeeIndex` also matches the routing number and the four visible digits, with the holder or the amount.
[The earlier fix](corrected-file-with-uncommon-spelling.md) rejected that as a replacement for spellings, and did not consider using both.

The bank numbers and the amount alone would not do: with one bank, one wage and 10,000 too-late rows, about 63% of all other workers match. So these rules apply:

- A row whose own ID is in the run is not matched, and fields that two of the run's accounts share identify nobody. Stopped payouts count too.
- An account with earlier payouts needs both the holder and the amount.
- A match by the amount needs a common word in the names.

**Limits.** A row with an unrelated ID and other bank numbers equals a new worker's. A new worker who shares the name, the bank and the digits with a too-late one is refused, and needs another run.

**Cost.** An estimated 200 bytes of memory for each payout of the cancelled run.

**Tests.** `AccountIdIndexTest.findsRewrittenAccountId`, `CorrectedFileIT.refusesTooLateRowWithUnrelatedAccountIdByItsDestination` and `PayeeIndexTest`.
