# Hanging submissions counted as no outage

**Found by** a model, testing the gateways.

**Symptom.** Submissions hung for 37 s, and `status` said that nothing was paid. 100 of 100 manual deliveries from the backlog were paid twice.

**Cause.** A gateway with a full window still stated that it could send, because its probes passed. No batch closed, so no shard counted a failure.

**Fix.** A gateway reports for how long its requests have hung. Five seconds of that without any acceptance hold the earlier wages. See [the definition of an outage](../outage-definition.md).

**Rejected.** Requiring a pause for every manual delivery. It weakens the promise.

**Cost.** A bank that begins to need more than `min_bank_outage_ms` for every answer causes up to two waits of one lag bound, until the gateway has learned that latency.

**Tests.** `ManualDeliveryTest.paysNoDeliveredWageAgain`, the cases `HANGING_REQUESTS`, and `keepsSendingToABankThatAlwaysAnswersSlowly`.
