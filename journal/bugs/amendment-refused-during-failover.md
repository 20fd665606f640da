# An amendment that arrived during a failover was refused for good

**Found by** `ChaosIT`, in one run.

**Symptom.** A valid amendment of a held row got 400: "Only a cancelled, declined or returned payout can be replaced. This one has state=pending." Clients do not retry that.

**Cause.** A new primary accepts writes before it has fenced the gateways, and may cancel nothing until then. The write then counted as an ordinary replacement.

**Fix.** While the shard may not cancel, an amendment gets the retryable refusal that it already got during the first read of the bank's log.

**Tests.** `AmendmentTest.acceptsAnAmendmentThatArrivesDuringAFailover`.
