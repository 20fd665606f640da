# A maintenance page passed the probe

**Found by** a model, testing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**How it showed.** A load balancer answered `/v1/limits` with limit headers, and every other path with 200 and HTML. 2,000 of 2,000 payouts that were submitted 9 s later became `uncertain`.

**Cause.** After limit headers or a failed read of the log, the probe checked only the status of a read.

**Fix.** A 200 must have a list of receipts.

**Cost.** The page may come from another server. So afterwards a bank without limit headers must answer both reads, as at the start.

**Limit.** A reply of over 1 MiB is not read, and passed until a [later fix](probe-passes-408-and-oversized-page.md).

**Test.** `LoadBalancerOutageTest.isNotReadyWhileAMaintenancePageAnswers`. The mock `SocketBank` answered the log with no body, and now answers with an empty list. No assertion changed.
