# The refusal to cancel a waiting run named no way to stop it

**Found by** a model, testing a new cluster's first read.

**How it showed.** While `pay --pay-run` waited, `pay-run cancel` answered `not_found`, and suggested `allow_unknown` only for a lost run. The run was paid after the wait.

**Cause.** `pay` [submits nothing during the wait](pay-gives-up-during-first-read.md), so the cluster cannot tell its run from a mistyped ID.

**Fix.** The refusal names this case and `--allow-unknown`, which stops the run. So does the manual.

**Rejected.** Accepting every unknown ID during the first read. A mistyped ID would then exit with 0, while the real run is paid.

**Cost.** None.

**Test.** `PayDuringFirstReadIT.namesTheOptionThatCancelsAWaitingRun`.
