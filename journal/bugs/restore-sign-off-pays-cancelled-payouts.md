# A restore's sign-off paid cancelled payouts

**Found by** a model, turning the manual's residual risks into tests.

**How it showed.** 50 pending payouts were backed up, and then cancelled. After the restore, the sign-off that `ledger show` proposed paid all 50.

**Cause.** A restore or a forced failover loses orders, and the bank's log cannot bring them back. Only the manual asked for a pause.

**Fix.** The primary commits a pause just before the sign-off of such a ledger. `status`, `ledger show` and the console name the orders to repeat, and a resume ends the pause.

| Option | Why not, or why |
|---|---|
| A further sign-off blocker | Cancellations are refused while a blocker exists, so the orders could not be repeated. |
| Pause when the epoch starts | A routine resume during the recovery would lift it. |
| A hold of its own, with its own command | It would repeat the pause's versions, alerts and dialogs. |
| **An ordinary pause record at the sign-off** | Its new version refuses every resume that was decided earlier, and it shows in `actions`. |

`ledger show` also proposed the sign-off as soon as one of several ledgers was ready, which ended the manual's wait loop too early. It now waits for all.

**Cost.** One more command after each restore or forced failover. The product cannot check that the orders were repeated.

**Test.** `LostActionsTest`, and `BackupIT`. The simulation's log model rejects a batch between such a sign-off and a resume.
