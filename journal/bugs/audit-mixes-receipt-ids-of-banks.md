# `audit` confused the receipt IDs of two banks

**Found by** a model, testing `audit` after a change of banks.

**Symptom.** Both banks numbered their receipts from `r-1`. A keyless return of the new bank's `r-1` was subtracted twice, and the old bank's wage became a finding.
Two banks' payments of one key with equal IDs also counted as one, which hid a duplicate.

**Cause.** The audit knew a receipt by its ID alone. The shards had had the same mistake.

**Fix.** Each record has its provider's index, and keyless returns are kept for each provider.

**Cost.** Two bytes a record in the temporary files.

**Test.** `InvalidReceiptTest.keepsEqualReceiptIdsOfTwoProvidersApart`.
