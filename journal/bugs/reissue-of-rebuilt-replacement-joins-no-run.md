# The reissue of a rebuilt replacement joined no pay run

**Found by** a model, testing [an earlier fix](reissue-refused-for-guessed-run.md) on a local cluster.

**Symptom.** A row of a cancelled run was replaced in run B, declined, and reissued. B's cancellation stopped the reissue, and a corrected payout paid the wage.
After a restore, the repeated reissue was accepted without a run, and paid the wage again.

**Cause.** The [refusal](reissue-joins-guessed-run.md) applied only if there was a run to guess. But a replacement may have named a run although its original's was cancelled, or although its original had none. Release 0.5.0 had the second case.

**Fix.** A replacement without a `pay_run_id` is refused while its run depends on a rebuilt replacement that has not been replayed. The search passes through the payouts that only inherit a run, such as rebuilt reissues.

**Rejected by reasoning, not built.** Refusing behind every rebuilt payout with `replaces` would also demand the replay of a reissue, which names no run.

**Cost.** A client without pay runs must also replay a rebuilt replacement before it replaces that, or name a run.

**Tests.** `LostActionsTest.requiresTheReplayOfARebuiltReplacementThatFollowedThePayRunsCancellation`. `reissuesARebuiltReissueOfAPayoutWithoutAPayRun` guards against a wider refusal, and passed before the fix too.
