# A restore or a salvage paid a run that nobody had approved

**Found by** two models, testing holds and the operator's tools.

**Symptom.** A threshold was newer than the backup. The manual's steps ran the file again before they repeated the threshold, and the resume paid 900,000 USD. After a forced failover, the salvage listed such a run's payouts as `payable`.

**Cause.** A restored employer without a threshold passed for one that has none. The salvage ignored the hold in the evidence.

**Fix.** A run's file that is admitted before the home shard's resume is held until then, and a threshold makes it await an approval. A salvaged payout with a hold is `needs_review`, unless the shard has that hold's release. The manual repeats the thresholds first.

**Rejected.** [The design](../payable-files.md) has four other options.

**Cost.** New runs of a home shard's employers wait on every shard for its resume. A salvaged payout of a dated run is no longer exported, so its file must be run again.

**Tests.** `LostThresholdTest`.
