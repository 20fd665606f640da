# After old disks, a read handed out a lost token

**Found by** a model, running restores under load.

**How it showed.** Old disks were detected by the declines of 10 payouts. After the restore, `reissue` of those got `token_lost` every time, although the client sent no token.

**Cause.** The lost history may have used the epoch that ran before the detection, so every token of that epoch counts as lost. But rows that changed in that epoch kept
its versions, and a read advances the session to the version that it shows. `reissue` writes with the token of its own read. Any session that read such a payout or account was affected.

**Fix.** Such a row is shown with the version of the restore epoch's start, as a ledger's entries are. Nothing stored changes.

The same code had the opposite fault. A failover before the detection starts a further epoch that both histories can have, and its lost tokens passed as reached. They now get `token_lost`.

**Cost.** A session that wrote between such a failover and the detection gets `token_lost` too.

**Test.** `RestoreTest.acceptsTheTokenOfAPayoutThatChangedBeforeRolledBackDisksWereDetected` and `losesATokenOfALaterEpochThatBothHistoriesUsed`.
