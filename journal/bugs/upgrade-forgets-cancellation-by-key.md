# The upgrade forgot that a payout was cancelled by its key

**Found by** a model, testing the upgrade.

**How it showed.** Two fraudulent rows were cancelled under release 0.4.0. After the upgrade and the run's cancellation they were `stopped`, so the corrected file paid them.

**Cause.** Only this release's records set `cancelled_by_key`.

**Fix.** The first epoch after the upgrade sets it on each payout whose cancellation differs from its run's in actor or reason.

**Rejected.** The migration cannot do it. Nodes migrate at different positions, and would disagree if the run is later cancelled with the same actor and reason.
Such a row counts as stopped, since it was cancelled for the run's reason.

**Cost.** Each node reads its cancelled payouts once, on its event loop. The time was not measured.

**Test.** `ReplacementRulesTest.recognizesACancellationByKeyOfRelease040`.
