# The simulated operator read a damaged row outside its process

**Found by** seed 14017141.

**Symptom.** `harness-exception`, with an injected `DamagedStoreException`.

**Cause.** The simulated operator collects a primary's conditions by a direct call, and one condition reads a row. A real process does that on its event loop, where a damaged row stops it for a repair.

**Fix.** `Machine.listConditions` passes that exception to the process's event loop.

**Cost.** None. The product is unchanged.

**Test.** The seed failed before the change and passed after it. There is no scripted test.
