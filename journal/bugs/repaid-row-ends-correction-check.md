# One repaid row ended the check of a corrected file

**Found by** a model, testing `pay`.

**Symptom.** After one row was cancelled by its key and repaid, 19 of 19 too-late wages were paid twice.

**Cause.** The sample of stopped accounts included the group `cancelled_earlier`.

**Fix.** It has only payouts whose [`cancellation_group`](write-off-taken-for-stopped.md) is `stopped`.

**Cost.** A run that has only rows cancelled by their key is checked like one that stopped nothing: for 5 days, in the short history.

**Tests.** `CorrectedFileIT.checkRepaidRowCancelledByKey`.
