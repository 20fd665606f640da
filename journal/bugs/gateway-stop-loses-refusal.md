# A gateway's orderly stop lost a refusal during a failover

**Found by** two models, testing clients and the core.

**How it showed.** The bank answered 429 while the primary hung. The gateway got SIGTERM and was replaced with an empty disk. The payouts stayed uncertain for good.

**Cause.** The stop waited for the bank's answers, but not until a primary had committed the reports.

**Fix.** A stopping gateway that has refused or abandoned batches probes the primary, and waits until the reply's floor has passed them, for at most 20 s. A refused batch stays open
until its lookup, which can take minutes, so the probe's reply has a second floor that omits committed refusals.

**Cost.** The stop takes 20 s if such a shard has no primary. After that only the gateway's disk has the report.

**Test.** `RefusalTest.paysARefusedPayoutWhoseGatewayIsRemovedDuringAFailover`.
