# A word that occurred twice in one name was not unique

**Found by** a model, testing [the match by destination](corrected-file-with-shifted-account-ids.md), of which it is a regression.

**Symptom.** A cancelled run had paid only `Pepe Garcia Garcia`. `pay --corrects` paid `Jose Garcia Garcia` again, with a new ID and the same bank numbers and amount.

**Cause.** One word identifies a worker if only one payout has it, but the index counted occurrences.

**Fix.** It counts each word once for each payout.

**Cost.** None.

**Test.** `PayeeIndexTest.countsRepeatedWordOfHolderOnce`.
