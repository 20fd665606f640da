# A correction repeated the wage of a worker who had taken another's account ID

**Found by** a model, testing the [match by destination](corrected-file-with-replaced-account-id.md).

**Symptom.** `--corrects` paid a too-late worker again if the file's IDs were shifted by a row. So it did under a new ID, if the amount changed and
the run had a namesake, if the name changed and another worker had the amount, or if the worker had two too-late accounts.

**Cause.** `PayeeIndex` skipped every row whose ID the run had, whoever had it there. It also keyed holders and amounts without the bank numbers, and
dropped each key that two accounts shared. In a real payroll, that is most amounts.

**Fix.** Every key has the bank numbers, and leads to up to 8 accounts. A row is skipped only if its own ID is among its best matches. The rule that
an account with earlier payouts needs both the holder and the amount is gone, since a shifted ID has earlier payouts.

A change of the index alone would not have been enough. The comparison adds the payouts of the row's own ID to the worker's, so the other
worker's stopped wage would have accounted for the row. A stopped wage under another ID now counts only with the row's bank numbers.

Keying amounts by the bank numbers alone fails `PayeeIndexTest` by construction: its workers share a bank, an amount and a surname, so the four digits would decide.
A word therefore counts only if at most 100 payouts share it with the bank and the amount. That refuses at most 1% of the new workers who share all three.

**Still open.** With an unrelated ID and other bank numbers, or another name and amount, nothing in the row shows the worker.

**Cost.** A worker's second account that the run lacks is refused in a correction, and needs another run.

**Tests.** `CorrectedFileIT.refusesTooLateWorkerUnderAnyAccountId`, and the expected failure `refusesTooLateWorkerWithOtherAccountIdAndBankNumbers`.
