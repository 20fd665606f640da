# `pay --pay-run` submits nothing during a new cluster's first read

**Found by** a model, testing the promise that a new cluster accepts payouts at once. **Not fixed.**

**Symptom.** The API accepts payouts during the first read of the bank's log, but `pay --pay-run` waits for its end. With `--retry-timeout` it exits with 6.

**Cause.** `pay` reads the run's manifest first. That answer relies on the absence of a key, and `PayRunHandler` refuses such answers while the shard's history is incomplete.

**Fix.** Not attempted. It changes a rule of the server, and the wait keeps `pay` from checking a file before the payments of an earlier system are known. Nothing is sent during the read in any case.

**Test.** `PayDuringFirstReadIT.acceptsAPayRunDuringTheFirstRead` is expected to fail.
