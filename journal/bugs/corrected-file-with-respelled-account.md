# A correction repeated a too-late wage under a respelled account ID

**Found by** a model, testing corrected files.

**Symptom.** A cancelled run had paid `00417`. Its corrected file, saved by a spreadsheet, paid `417`.

**Cause.** Only the exact account's payouts were compared.

**Fix.** A row is also compared with the accounts of its ID's common spellings. They count as two workers if both have payouts and the holders differ.

**Cost.** About 14 more account lookups for a numeric ID, whose shards a correction or a new account waits for. So a file with no sign of an open run gets them only for its first 1,000 rows.

**Test.** `CorrectedFileIT.checkRespelledAccountId`.

**What it missed.** Uncommon spellings, and rows after the first 1,000. [A later fix](corrected-file-with-uncommon-spelling.md) reads the spellings from the run.
