# A correction took quadratic time for non-Latin account IDs

**Found by** a model, testing the latest fixes of `pay`.

**Symptom.** With IDs such as `иванов1` and `петров1`, a correction of 6,000 rows took over 120 s instead of 5 s.

**Cause.** [The index of too-late accounts](corrected-file-with-uncommon-spelling.md) had the ASCII part of an ID as a key, to find transcoded text. All these IDs shared it, so every pair was compared.

**Fix.** Such a partial key counts only if at most 8 IDs share it. Indexing the encoded bytes was rejected, because it encodes every ID in every charset.

**Cost.** A transcoded ID in a larger group is found only by a guess or by [its destination](corrected-file-with-replaced-account-id.md).

**Test.** `AccountIdIndexTest.readsFewOfManyNonLatinIdsThatShareNumber`.
