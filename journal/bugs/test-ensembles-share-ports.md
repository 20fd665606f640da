# Parallel test JVMs could choose the same ZooKeeper port

**Found by** `DurableTxnSnapLogTest`, whose JVM exited once with a `BindException`.

**Symptom.** ZooKeeper exits with 14 if it cannot bind its election port.

**Cause.** By reading: each ensemble drew free ports from one range of 1,000, and bound them only later. Four test JVMs run at once.

**Fix.** Each JVM reserves its own block, by keeping that block's first port bound.

**Cost.** None.

**Test.** None, because the fault is in the test fixture.
