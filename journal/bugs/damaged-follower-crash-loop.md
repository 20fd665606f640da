# A follower that was repairing its state exited again at each claim read

**Found by** a model, testing the core.

**Symptom.** One block among a standby's key claims was damaged. Under lookups by key, the node exited seven times before one snapshot load happened to finish. No answer was wrong.

**Cause.** Reads of payouts and accounts were refused during a repair. Claim reads have their own condition, so that they work while a shard reconciles, and that one did not include the repair.

**Fix.** `ShardState.areClaimsComplete` is false during a repair.

**Cost.** None. The router asks another node.

**Test.** `StateRepairTest.readsNoClaimFromAStateThatAwaitsItsRepair`.
