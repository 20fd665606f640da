# A restarted leftover witness evicted its successor

**Found by** a model, reviewing the fix of [the eviction by an old file](old-file-evicts-a-witness.md).

**Symptom.** A witness had moved and kept its name. Its old process was restarted, and a primary with the old address registered it. After east's loss, the west node had the current
file, reached the successor, and had no seal quorum. No data was lost.

**Cause.** A witness knew only in memory that it was replaced. After a restart it looked like its successor with an old disk, which must be readmitted.

**Fix.** The two differ in their location. A member now has the hash of its host name and addresses. A witness calls itself replaced if its store was in use, and the member of its name
has another store at another location. A new primary registers a sealed process with another store only after its first append, which tells it the membership.

| Rejected option | Why |
|---|---|
| Never use a displaced store again | An old disk from before a disk's replacement would need an operator, although it must catch up by itself. |
| Let the other witnesses say whom they reach under the name | It needs probes between witnesses, and their files can be old too. |

**Cost.** A move that is rolled back needs an empty directory, which `witness_not_in_use` says. An empty witness in a seal is registered one round trip later.

**Test.** `WitnessReplacementTest.keepsTheReplacementInUseAlthoughTheReplacedWitnessHasRestarted`. `sealsNoReplacementAfterAPrimaryHasReturnedToTheReplacedWitness` now rolls its move back with empty directories.
