# The advice for a missing retired credential replaced the current one

**Found by** a model, testing the addition of a gateway after a change of bank.

**Symptom.** `init` reported nothing missing. The new gateway exited for lack of the retired bank's credential, and advised `init --bank-token-file`.
With that bank's token, the command replaced the current bank's credential for every gateway.

**Cause.** [An earlier fix](init-overwrites-retired-credential.md) made `init` write only the current provider's file, and left the advice as it was.

**Fix.** The gateway advises a copy from another gateway, and says what `init` writes. `init` names each retired provider's file that a gateway lacks.
It does not copy the file itself, because gateways may have different credentials.

**Cost.** None.

**Tests.** `DeploymentCommandsTest.initWritesTheCredentialOfTheCurrentBankAfterAChangeOfBank` and `DeploymentSecretsTest`.
