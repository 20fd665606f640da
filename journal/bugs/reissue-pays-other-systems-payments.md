# After a restore, `reissue` paid another system's declined payments

**Found by** a model, testing restores.

**How it showed.** Another system was declared after the backup. Three of its payments were declined, and it repaid them under new keys. The restore rebuilt all six as payouts,
`status` called three owed, and `reissue --all --include-declined` paid 3 of 3 payees twice.

**Cause.** A receipt does not name its sender, so a forced ledger rebuilds every receipt that no surviving declaration or finding covers. `reissue` trusted such a payout like a client's.
The same holds for manual payments, and for the earlier log of a bank that was adopted after the backup.

**Fix.** The shard refuses the reissue of a rebuilt payout until it or a payout that it replaces is known to be this cluster's: it was never lost, has joined a pay run, or was submitted again.
A replay without a pay run left no trace, so it now commits `PayRunAdoption.resubmitted_keys`. A refused payout stays owed, and the refusal names the remedies.

**Rejected.** Refusing only the keys with a declared prefix depends on the operator's repeating the declaration, and misses manual payments. Not counting rebuilt payouts as owed would hide
a worker's declined wage.

**Cost.** One new field in the log and one in the row. The first replay of a rebuilt payout without a pay run is a commit. Such a replay under 0.4.0 must be repeated before a reissue.

**Remains.** The ledger still lists the other system's payments, and its failed ones are owed until they are written off. Nothing that survives tells them from lost payouts. Repeating the
declaration could, but the first reading of the bank's log precedes it, and that order was not changed. `RestoreLimitsTest.listsNoPaymentOfASystemWhoseDeclarationARestoreHasLost` is expected to fail.

**Test.** `BankEchoTest.reissuesARebuiltPayoutOnlyAfterAClientHasSubmittedItAgain`. A first version with a foreign receipt could not reach the reissue, because the simulation's monitor fails at the rebuilt payout.
