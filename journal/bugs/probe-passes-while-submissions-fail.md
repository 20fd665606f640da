# The probe passes while only submissions fail (open)

**Found by** a model, reviewing the [fix for outages behind a load balancer](probe-passes-during-outage.md).

**Symptom.** The bank answers both reads, and every submission gets 502. The adapter stays ready, and what is sent until the circuit breaker opens becomes `uncertain`, as does each later trial payout.

**Cause.** The probe sends only reads.

**Not fixed.** No read shows that failure, and a 502 does not prove that a payout was not processed. A submission without payouts could show it, but the bank's API does not define one,
and a bank that answers it with an error would get no payouts at all. That was not tried.

**Test.** `LoadBalancerOutageTest.isNotReadyIfOnlySubmissionsFail`, expected to fail.
