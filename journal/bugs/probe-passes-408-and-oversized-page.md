# A 408 or an oversized maintenance page passed the probe

**Found by** a model, reviewing the [fix for maintenance pages](probe-passes-maintenance-page.md).

**Symptom.** The adapter stayed ready while a load balancer answered every read with 408, or with a page of over 1 MiB, whatever its status. Payouts that were sent then became `uncertain`.

**Cause.** Most 4xx statuses counted as the bank's answer. So did a reply that was too large to read, because a bank may ignore `limit=1`.

**Fix.** A 408 is a failed read. An oversized reply passes only with status 200, and if its start can be that of a JSON object.

**Failed attempt.** Failing every oversized reply broke `HttpBankProviderTest.abortsEveryEndlessReplyAndRepeatsNoSubmission`, which expects a bank with only such replies to get payouts.

**Wrong guess.** The first test of the large page passed without the fix, because its mock also sent that page for `/v1/limits`.

**Cost.** None.

**Limit.** A maintenance page of over 1 MiB that has status 200 and is JSON still passes. `isNotReadyWhileAnOversizedJsonMaintenancePageAnswers` shows it, and is expected to fail.

**Tests.** In `LoadBalancerOutageTest`: `isNotReadyDuringAnOutage`, `isNotReadyWhileAnOversizedMaintenancePageAnswers` and `becomesReadyIfTheLogIgnoresTheLimitParameter`.
