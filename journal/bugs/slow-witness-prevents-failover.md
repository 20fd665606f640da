# A slow witness prevented the failover after a region's loss

**Found by** a model, testing failovers on real processes.

**Symptom.** With `failure_timeout_ms` at 5,000 and a third site that answered after 600 ms, writes worked, but the silent loss of east caused no failover.

**Cause.** A follower waited a fixed 500 ms for a witness's status, and counted its age from the query. So it never saw a seal quorum. A refill's queries had the same limit.

**Fix.** Both wait for the failure timeout, as the heartbeats do, and a status ages from its arrival.

**Cost.** A refill that needs a silent witness's answer retries less often.

**Test.** `FailureDetectionTest.failsOverThroughAWitnessThatIsSlowButWithinTheTimeout`.
