# A returned too-late wage was closed if a restore also lost its reissue

**Found by** a model, testing restores.

**Symptom.** A run's cancellation was too late for four wages that the bank had paid late, so the corrected file omitted them. The bank returned them. After a restore, the repeated
reissue and cancellation counted them as stopped. All 4 workers had nothing, and nothing was owed.

**Cause.** A row is marked `cancellation_superseded` when it changes while its wage may be paid. The repeated reissue was created after the return, so it never got the mark.

**Fix.** Until the outbox is resumed, a replacement in its original's run inherits the mark. A cancellation by key clears it.

**Cost.** Such a replacement stays owed even if the lost cancellation did stop it, until an operator writes it off. `reissue` refuses it, as it does every row of a cancelled run.

**Test.** `ReplacementRulesTest.owesAReturnedWageWhoseReissueARestoreLostUnlessCancelledByKey`.
