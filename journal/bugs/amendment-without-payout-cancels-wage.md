# An amendment without a payout cancelled its original

**Found by** two models, testing holds and histories.

**Symptom.** A held wage was cancelled at the release, and was then neither paid nor owed. Its amendment had been rejected for its amount or routing number, had been rejected before the first read of the bank's log, or had got `not_committed`.

**Cause.** The admission recorded the original's key, and the release cancelled it without a look at the amendment. The write also cancelled the original one round trip before it stored the amendment.

**Fix.** Only the amendment's write cancels the original, in the chunk of its own payout. Until the home shard has seen that payout, the review has both rows. The seal refuses an amendment that breaks a rule, and a write before the first read gets a 503.

**Rejected.** [The design](../payable-files.md) has four other options.

**Cost.** The original of a declared amendment whose client is killed is now paid, and `pay_runs_incomplete` reports the run. `ApprovalTest` expected its cancellation, and the random workload forbade its send from the admission on. It now does so from the acknowledgement on.

**Tests.** `AmendmentTest`, `ApprovalTest.paysTheReviewedOriginalOfAnAmendmentWhoseClientWasKilled` and `AdmissionDifferentialTest`.
