# A failover during a restore took the name `latest`

**Found by** a model, testing restores.

**How it showed.** After such a failover, `ledger show latest` showed its signed-off ledger, so the manual's loop never ended. `confirm-fence latest` and `sign-off latest` were refused as ambiguous.

**Cause.** `latest` was the newest incident, whether or not it needed anyone.

**Fix.** While a forced ledger waits for its sign-off or resume, `latest` skips the signed-off ledgers that are not forced.

**Test.** `LatestIncidentTest.skipsAClosedFailoverDuringARestore`.
