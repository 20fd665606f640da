# Two orders had no effect after their run's cancellation

**Found by** a model, as a lead. The tests below reproduced both.

**Symptom.** `cancel KEY` succeeded for a payout that its run had stopped, but the payout stayed `stopped`, which tells the corrected file to pay it. In the other order it was `cancelled_earlier`.
So a restore changed the result if the operator repeated the two in another order. And after a restore, `uncertain resolve` counted a lost resolution as `cancelled` as done, and recorded nothing. The wage was not owed, although it had been `undecided`.

**Cause.** Both took the state `cancelled` for proof that there was nothing to do.

**Fix.** A cancellation by key replaces that of the run, so the two commute. Until the resume, `uncertain resolve` sends the resolution of a stopped payout that has none.
At first it still counted one that the shard refused with 409 as done. Both places now use the same test.

**Rejected.** Changing the group only while lost orders are repeated would leave the opposite difference: `stopped` before the restore, and `cancelled_earlier` after it.

**Cost.** Such a row needs an operator's decision before the corrected file. The change is part of `rules_version` 5.

**Tests.** `LostActionsTest.keepsACancellationByKeyInEitherOrderWithThatOfItsPayRun` and `BackupIT.recordsALostResolutionAsCancelledAfterTheCancellationOfItsRun`. `LostResolutionIT` covers the refusal.
