# `HealthIT` waited no longer than a gateway stays impaired

**Found by** `HealthIT`, on two cores.

**Symptom.** After the tests that cut links and pause witnesses, `gateway_impaired` was the only condition left when the wait of 60 s for a healthy cluster ended. It ended by itself during the next test's wait.

**Cause.** The test was wrong. As documented, a gateway stays impaired for up to 60 s after the cause, once it has relapsed a few times. The test's faults cause such relapses, and so do
busy processors. The cluster's logs were not kept, so the length of that run's delay is inferred from the code.

**Fix.** Every other condition must still end within 60 s. After that, all conditions must end within 120 s.

**Rejected.** Ending the condition sooner than the impairment. `status` would no longer explain why another gateway sends.

**Cost.** None.

**Test.** `HealthIT`.
