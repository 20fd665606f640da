# A duplicate's or a dishonor's code counted as a final failure

**Found by** a model, reviewing the design, and confirmed by another with a mock bank.

**Symptom.** An HTTP bank returned payments with R24, R68, R71 or AM05. Each got `wage_status=failed` without a conflict, `reissue` paid it again, and `status` and `audit` exited with 0.

**Cause.** Only the adapter `nacha` knew that such a code does not prove that the worker is unpaid.

**Fix.** `FailureCodes.classifyCode` is the one table. The primary adds a paying conflict to every decline or return whose code is not final, whichever adapter read it. The payout becomes `declined` and `disputed`,
and `conflict settle --receipts-reversed` frees it. The conflict is in the decline's record, or before the return's. The check before a replacement also classifies the stored code,
which covers results that 0.7.0 stored, and receipts that preceded their payout. Those show as `failed` until that check or the next rereading.

**Rejected.**

- Classifying in the lifecycle. It is the natural place, but changes how a record is applied, so the double payment would have waited for the finalization.
- Making the entry invalid in the gateway, as `nacha` did. One such decline would make a whole request uncertain, and a returned payout would stay `paid`, which no operator can correct.
- Giving the conflict the entry's own ID. A later reading of an entry removes the conflicts with its ID, so this one has the suffix `/code`.

**Cost.** A code that merely contains `DUPL`, `DISHONO` or `CONTEST` needs an operator too.

**Tests.** `FailureCodesTest`, and in `DisputedFailureTest`: `disputesAReturnUntilAnOperatorHasAskedTheBank`, `disputesADeclineAsADuplicate` and `sendsNoReplacementForAnotherSystemsPaymentThatWasReturnedAsADuplicate`.
