# A repeated `reissue` exited with 4 for a paid wage

**Found by** a model, testing the [fix of repeated reissues](repeated-reissue-hides-failed-replacement.md).

**Symptom.** A reissue was cancelled by its key, and the bank paid the original late. The repeated command reported `precondition_failed`, as if the worker had nothing.

**Cause.** It took every replacement that was cancelled on request for an unpaid wage.

**Fix.** It now reads the payout's `cancellation_group`. The last payout of a chain is `superseded` only if an earlier one is paid.

**Test.** `RepeatedReissueTest.succeedsIfLastReplacementNeedsNoReissue`.
