# A bank with slow reads never passed the probe

**Found by** a model, testing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**How it showed.** `/v1/limits` and submissions were fast, and reads took 15 s. 2,000 payouts stayed `pending` until the reads became fast. Release 0.5.0 paid them at once.

**Cause.** All requests of a probe shared one adaptive timeout. Each fast reply of `/v1/limits` reset it, so the log always had 3 s and the lookup 9 s.

**Fix.** Each step has its own timeout.

**Cost.** Each timeout grows by itself, so a bank that is slow on every path fails more probes before one passes. The gateway sends nothing meanwhile.

**Test.** `LoadBalancerOutageTest.becomesReadyIfOnlyTheReadsAreSlow`.
