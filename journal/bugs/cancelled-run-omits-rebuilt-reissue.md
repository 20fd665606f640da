# A cancelled run's totals omitted a rebuilt reissue

**Found by** a model, testing restores on a local cluster.

**Symptom.** After a restore, a run's cancellation was repeated before its file. The run's totals then lacked a paid reissue. Since [reissues are not counted as unclaimed](rebuilt-payout-flags-earlier-runs.md), `may_omit_payouts` was absent too.

**Cause.** A replay adopted no successor into a cancelled run, and a cancellation adopted only its derived keys.

**Fix.** Both adoptions include the payout's rebuilt reissues, unless the run was cancelled before the lost records.

**Rejected by reasoning, not built.** Changing only the replay would leave the totals wrong and unflagged from the cancellation until the file is paid again.

**Failed attempt.** The state machine first followed the chain itself. The simulator reported `payout-differs-from-log`, because no record named the reissue.

**Cost.** None.

**Test.** `LostActionsTest.returnsARebuiltReissueToAPayRunThatWasCancelledAfterTheLoss`.
