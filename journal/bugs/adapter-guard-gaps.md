# An adapter could halt the gateways, and raise their limits

**Found by** a model, testing custom adapters.

**How it showed.** An undeclared `IOException`, as Kotlin throws, halted all three gateways. An adapter's own limits replaced the topology's lower ones.

**Cause.** `GuardedBankProvider` caught a list of unchecked types, and stored whatever `getLimits` returned.

**Fix.** It catches everything but `OutOfMemoryError`, in the factory too, and keeps the lower of each limit.

**Cost.** None.

**Test.** `GuardedBankProviderTest.failsOnlyTheCallThatThrows` and `keepsTheLowerLimits`.
