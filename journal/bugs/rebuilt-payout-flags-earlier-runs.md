# A rebuilt payout keeps every earlier run flagged

**Found by** a model, testing restores on real processes.

**Symptom.** After a restore, the rerun of a corrected file with `--corrects` was refused, and the stated remedy changed nothing. After a lost `reissue --all`, an unrelated run kept `may_omit_payouts`.

**Cause.** A payout that is rebuilt from its receipt has no known run, so every earlier run is flagged until it is submitted again. The corrected file's own rows were such payouts, and a repeated `reissue --all` selects nothing.

**Partial fix.** A rebuilt reissue of a known payout is no longer counted. It names no run, so only its original needs a replay.

**Why the rest stays.** `BackupIT.flagsARunThatHasLostAFurtherFile` and the test below restore equal states, apart from names: a run with a complete manifest, and one rebuilt payout with its own key.
The first run has lost that payout, and the second has not. No rule can answer both, unless the bank's receipt names the run. Reading the run from a derived key would not help, because a client's own key can look derived.
The same holds for a [wholly lost run](partly-lost-run-not-flagged.md).

The refusal names a way out: without `--corrects`, too-late rows are still refused while the run is open. Next to try: submit a file's known keys before that check.

**Cost.** None.

**Tests.** `LostActionsTest.countsARebuiltReplacementAsUnclaimedUnlessItIsAReissue`, and `BackupIT.doesNotFlagARunThatTheBackupHasWhole`, which passes with [origin tags](../origin-tags.md).
