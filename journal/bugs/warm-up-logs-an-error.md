# A healthy router logged an error after its start

**Found by** a model, checking a history of clients' requests.

**Symptom.** Now and then a router logged a `RejectedExecutionException` as an ERROR, soon after its start. No request was affected.

**Cause.** The trace named the timer that reloads the credentials. The warm-up has its own API server, and closed Vert.x with that timer still running. The race with the worker pool's shutdown is inferred from that.

**Fix.** The warm-up cancels the timer first.

**Cost.** None.

**Test.** `RouterWarmUpTest.cancelsItsTimerBeforeItClosesVertx`.
