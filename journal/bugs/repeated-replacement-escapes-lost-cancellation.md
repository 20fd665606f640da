# After a restore, a stopped replacement was paid if its run's cancellation was repeated first

**Found by** a model, testing restores.

**Symptom.** A run's cancellation had stopped four replacements, and a corrected file had paid the workers. After a restore, the operator repeated the cancellation and then
the replacements, for three rounds, as the manual advised for an unknown order. All 4 workers were paid twice, and `audit` was balanced.

**Cause.** The two orders do not commute. A replacement without a `pay_run_id` joins its original's run, but not once that run is cancelled. So no later cancellation reached it.

**Fix.** Until the outbox is resumed, such a replacement is refused unless it names a run. Always joining the cancelled run was rejected: it would silently stop a replacement that had followed the cancellation.

The first fix applied only from the sign-off on. A second model repeated both orders just before it, and 4 of 4 were paid twice again. The refusal now also holds while the ledger is open.

**Cost.** The refusal also applies if the cancellation preceded the backup.

**Test.** `LostActionsTest.requiresThePayRunOfAReplacementThatMayHavePrecededALostCancellation`.
