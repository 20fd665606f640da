# A correction repeated the wage of a worker who had taken another's account ID

**Found by** a model, testing the [match by destination](corrected-file-with-replaced-account-id.md).

**Symptom.** `--corrects` paid a too-late worker again if the file's IDs were shifted by a row. So it did under a new ID, if the amount changed and
the run had a namesake, if the name changed and another worker had the amount, or if the worker had two too-late accounts.

**Cause.** `PayeeIndex` skipped every row whose ID the run had, whoever had it there. It also keyed holders and amounts without the bank numbers, and
dropped each key that two accounts shared. In a real payroll, that is most amounts.

**Fix.** Every key has the bank numbers, and leads to up to 8 accounts. A row is skipped only if its own ID is among its best matches. The rule that
an account with earlier payouts needs both the holder and the amount is gone, since a shifted ID has earlier payouts.

A change of the index alone would not have been enough. The comparison adds the payouts of the row's own ID to the worker's, so the other
worker's stopped wage would have accounted for the row. A stopped wage under another ID now counts only with the row's bank numbers and holder.

**A failed attempt.** The first version took one common word of the names for a match, if at most 100 payouts shared it with the bank and the amount.
A 1% chance for each word seemed small. A model that tested it had 17 of 5,000 strangers refused in a payroll with one bank and a flat amount, and
the message said to remove their rows. `PayeeIndexTest` missed that, because its only common word was above the limit. The same tester showed that a
partner's stopped wage on a joint account still accounted for the row. Now one name must abbreviate the other, unless the word is unique, and the message says that the worker may be another.

**Still open.** With an unrelated ID and other bank numbers, or another name and amount, nothing in the row shows the worker.
And if one holder has a too-late and a stopped account, two shifted rows can both match the stopped one. Comparing every row with all accounts of its holder
was rejected by reading: the stopped wages of other batches are not loaded, so unchanged rows would be refused.

**Cost.** A worker's second account that the run lacks is refused in a correction, and needs another run. So is a stopped wage whose amount is corrected to that of
a too-late wage with the same holder and bank numbers, which looks like a shifted row. The index also keeps each holder's name.

**Tests.** `CorrectedFileIT.refusesTooLateWorkerUnderAnyAccountId` and `PayeeIndexTest`. Expected failures: `refusesTooLateWorkerWithOtherAccountIdAndBankNumbers` and
`refusesChangedTooLateWageUnderStoppedAccountIdOfSameHolder`. `paysStoppedWageCorrectedToTooLateAmountOfSameHolder` is expected to fail too.
