# A suspended host answered beyond a staleness budget

**Found by** a model, checking the assumptions about libraries. The manual listed it as a limit.

**Symptom.** After its host's suspension, a replica or a router took a freshness proof from before it for recent. This was reasoned, and no real host was suspended.

**Cause.** `System.nanoTime` is `CLOCK_MONOTONIC`, which stops during a suspension.

**Fix.** Every event loop reads `CLOCK_BOOTTIME`. A suspension then looks like `SIGSTOP`, which the fault tests cover.

Adding the wall clock's jumps to the loop's clock was rejected. A step of the wall clock would shorten the waits that safety needs, such as the provider's bound.

**What remains.** A hypervisor that stops all of a guest's clocks leaves the guest no evidence of the pause. Only a round trip for every read could exclude that, which is what a budget of 0 does.

**Cost.** A native call for each reading of the clock.

**Test.** `BootClockTest`, in a time namespace whose boot clock is ahead of its monotonic clock. `ReadConsistencyTest.keepsToTheBudgetAfterAPauseThatStopsTheMonotonicClock` is expected to fail.
