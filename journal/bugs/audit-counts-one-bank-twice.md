# With two URLs of one bank, `audit` reported every payment as a duplicate

**Found by** a model, reading the audit.

**Symptom.** `--retired-provider` named an earlier URL of the present bank. Each key had two arrivals, and the bank's sums were doubled.

**Cause.** Each URL counts as [a bank with its own receipt IDs](audit-mixes-receipt-ids-of-banks.md).

**Fix.** `audit` exits with 2 if two logs begin with the same receipt, including its time.

**Rejected.** Merging equal receipts. Two banks that number their receipts alike can give one ID to both payments of a key, and a merge would hide that duplicate without a trace.

**What remains.** A log whose first entry lacks a readable `received_at` is not recognized, and gives the false findings.

**Cost.** One more request to each bank, if there are several.

**Test.** `InvalidReceiptTest.refusesTwoUrlsOfOneLog`. `refusesTwoUrlsOfOneLogWithoutReceiptTimes` is expected to fail.
