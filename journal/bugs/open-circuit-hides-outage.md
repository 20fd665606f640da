# Open circuit breakers hid an outage from most shards

**Found by** a model, testing the gateways.

**Symptom.** The bank answered submissions with 500 for 16 s, and served its reads. Of 808 manual deliveries, 389 were paid twice: all those of four of eight shards.

**Cause.** A shard counted only its own failed batches, and the open breakers kept most shards from having three.

**Fix.** Each gateway reports its submissions' results to every shard. See [the definition of an outage](../outage-definition.md). The same mistake hid refusals of other shards' batches, and connections that the bank cut before the first byte.

**Cost.** After such an outage every shard waits, also one that had no batch.

**Tests.** `ManualDeliveryTest.paysNoDeliveredWageAgain`, the cases `LOST_REQUESTS`, `REFUSALS` and `UNWRITTEN_REQUESTS`.
