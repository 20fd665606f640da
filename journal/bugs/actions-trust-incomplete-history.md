# During a restore, a paid wage could be written off

**Found by** a model, testing restores with a lagging bank.

**How it showed.** A declined payout was reissued and paid after the backup. Before the restore had read the bank's log, `write-off` accepted it as paid by cheque, and nothing reported the two payments.
A resolution of the paid replacement got 404.

**Cause.** Of the actions on a payout, only the cancellation asked whether the history was complete.

**Fix.** A write-off waits as long as a cancellation, and no action answers 404 until the history is complete.
The first version made every resolution wait too, which `RestoreTest` caught. That is not needed, because a later receipt that contradicts a resolution opens a conflict.

**Cost.** Write-offs wait for the lag bound after a power cut too.

**Test.** `LostActionsTest.answersNoActionFromAnIncompleteHistory`.
