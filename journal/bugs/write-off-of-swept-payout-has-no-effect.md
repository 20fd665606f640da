# The write-off of a resolved and stopped payout had no effect

**Found by** a model, testing the [earlier fix](write-off-taken-for-stopped.md).

**Symptom.** An uncertain payout was resolved as cancelled, and its run was cancelled. Its write-off with the same actor and reason was acknowledged, and was not recorded. The row stayed `stopped`, so the corrected file
paid 1,500.00 beside the cheque. With another reason, the write-off was refused.

**Cause.** The cancellation closes such a row with `written_off_by`. Only the classification told that from an operator's write-off. The permission, the transition and the reply did not.

**Fix.** All four use `PayoutOutcomes.isWrittenOffByOperator`. An operator's write-off replaces that of the cancellation.

**Cost.** None.

**Test.** `WagePropertyTest.paysEachWageOnceOrReportsItAsOwed`: every stopped wage can be written off, and is then `too_late`. It had skipped the write-offs that the shard did not permit.
