# A write-off with the cancellation's reason counted as stopped

**Found by** a model, testing `pay`.

**Symptom.** A corrected file paid a wage that was written off.

**Cause.** The CLI recognized the run's own write-off by its actor and reason, while the shard uses a flag.

**Fix.** A cancelled payout's JSON has `cancellation_group`, which `pay` and `pay-run cancel` use.

**Cost.** One more API field. `pay` needs routers that write it.

**Tests.** `CorrectedFileIT.checkWriteOffWithReasonOfCancellation`.
