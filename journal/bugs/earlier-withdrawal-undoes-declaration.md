# An earlier withdrawal undid an acknowledged `site declare-lost`

**Found by** a model, testing the operator's commands.

**Symptom.** One coordinator had an old disk, and the one with a site's history was down. `site declare-lost` was acknowledged. When the other coordinator returned, the site no longer counted as lost.

**Cause.** The declaration got its version from the shorter history. The merge then put the earlier withdrawal first, because its version was higher.

**Fix.** Each record lists the entries that its author knew. If neither of two opposite records knows the other, the merge repeats the later one with the next version. Only a rollback causes that,
and the routers' wall clocks decide it, as they already did between equal versions. An entry that was known is never repeated, whatever the clocks say.

Refusing the declaration was rejected, since it is needed just when coordinators are down. A version from the wall clock was rejected too: a delayed request could then replace a later one.

**Cost.** The site's history shows such an entry twice.

**Test.** `ConfigurationTest.keepsADeclarationInEffectWhenAnEarlierWithdrawalWithAHigherVersionReturns`.
