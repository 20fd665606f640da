# A restore opened a conflict for a wage that was returned and paid again

**Found by** a model, testing the [conflict of a chain that is paid twice](chain-paid-twice-without-alarm.md). No release had it.

**Symptom.** After the backup, the bank returned a payout, and its reissue was paid. After the restore, the original had a conflict, `status` exited with 4, and the run was not fully paid.

**Cause.** The primary appends a page's returns after its receipts. So the chain had two payments for a moment, and only a settlement closed that conflict.

**Fix.** `conflict_only_from_chain` marks a conflict that has no other cause than the chain's payment count. It closes once at most one payment is left. Any other cause removes the mark.

**Rejected by reasoning, not built.** Appending in the log's order would miss a return that the log shows late. Deriving the mark from `late_receipt` and the conflicting receipts would keep the false conflict on a payout with an earlier, settled one.

**Cost.** One optional field. The conflict is visible between the two records.

**Tests.** `DoublePaymentTest.leavesNoConflictWhenARestoreRebuildsReturnsAndTheirReissues` and `closesTheConflictOfARebuiltChainOnlyWhenReturnsLeaveOnePayment`.
